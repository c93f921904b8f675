# What callers do: curl, the command line, and the packages.
guide secure 'pennyrail credentials' 1q
ln -s keys pennyrail-keys
deploy '10.0.0.1 10.0.0.2 10.0.0.3 10.0.0.4 10.0.0.6'
says '"gate-17"' guide secure gate-17 1,2d
export NODE=https://10.0.0.1:7101 CURL_CA_BUNDLE=~/keys/ca.pem SSL_CERT_FILE=~/keys/ca.pem NODE_EXTRA_CA_CERTS=~/keys/ca.pem
says '"cursor"' guide change-feed notifier s/10000/10/
echo "header = \"Authorization: Bearer $PENNYRAIL_TOKEN\"" > ~/.curlrc
for account in 1002 9000 9001; do pennyrail open $account PNY; done

FARE=$(pennyrail key) guide references-fees-and-refunds --refund-of
has 1001 4845
guide top-ups cashiers
has 1001 9845
says '"frozen":true' guide holds-and-freezing PATCH
pennyrail thaw 1001
pennyrail drain n3
guide http /drain
until pennyrail nodes | grep -E '^n3 +(serving|idle)'; do sleep 1; done
guide change-feed --cursor-file "s/2027-01-09T00:00:00Z/$(date -u -d '1 second' +%FT%TZ)/"
grep -q 'trip 4711' events.jsonl
says 'tier="gold"' guide finding 'pennyrail label'
says committed guide finding --rejected
guide finding midnight.csv "s/2027-01-09T00:00:00Z/$(date -u +%FT%T.%3NZ)/"
grep -q '^customer,1001,PNY,9845' midnight.csv

{
    cat <<END
import asyncio, datetime, os, types
from pennyrail import AsyncClient, models, new_key
token, order = os.environ["PENNYRAIL_TOKEN"], types.SimpleNamespace(number="1", created=datetime.datetime.now(datetime.UTC))
END
    example README 'from pennyrail import' "s,ca.pem,$CURL_CA_BUNDLE,"
    echo "nodes, orders = ['$NODE'], [(new_key(), {'from': '1001', 'to': '1002', 'amount': 1})]"
    echo 'async def main():'
    example README 'async with' 's/^/    /'
    echo 'asyncio.run(main())'
} > pay.py
says 'paid, leaving 9595' "$PACKAGES/python/bin/python" pay.py
script=$(echo 'const token = process.env.PENNYRAIL_TOKEN, order = { number: "2", created: new Date() };'; example README keyFor)
(cd "$PACKAGES/node" && says 'paid, leaving 9344' node --input-type=module --eval "$script")
{
    cat <<END
import os, sys
from pennyrail import Client, models, new_key
client, key, other_key = Client(["$NODE"], os.environ["PENNYRAIL_TOKEN"]), new_key(), new_key()
stored, notify = None, lambda event: sys.exit(event["type"] != "opened")
END
    example README close_account
    example change-feed client.follow
} > close.py
"$PACKAGES/python/bin/python" close.py
has 9000 280
has 1001 0

# The list of commands is no sequence. Each of them must exist, with the options that it shows.
example cli 'pennyrail audit' 's/#.*//; s/[][]//g; s/PREFIX/01/; /^pennyrail/!d' > commands
while read -r command; do UUID_V7=$(pennyrail key) eval "$command --help" > /dev/null; done < commands
