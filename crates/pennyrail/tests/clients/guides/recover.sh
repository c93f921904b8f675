# A lost disk, power cuts, a lost majority and its rebuild, and then another and its salvage.
deploy '10.0.0.1 10.0.0.2 10.0.0.3' "$short_lease"
ln -s pennyrail-keys keys
set -a; . ~/pennyrail-kit/env; set +a

on 10.0.0.1 lose_disk
on 10.0.0.1 guide recover 'systemctl restart'
guide recover 'until pennyrail nodes'

# A lost disk counts until its voter has left the roster, which is some milliseconds after status is well.
repaired() {
    healthy
    until pennyrail shards | grep -E ' on( n[123]){3}$'; do sleep 1; done
}
repaired

status_says() {
    until (PENNYRAIL_TOKEN=$(cat keys/node/secret) pennyrail status || true) | grep -e "$1"; do sleep 1; done
}

for words in 'pennyrail audit' --broken-logs; do
    kill -STOP $(cat machines/*/pid)
    on '10.0.0.1 10.0.0.2' cut_power
    on 10.0.0.3 lose_disk
    on '10.0.0.1 10.0.0.2' start
    status_says 'pennyrail trust'
    # Status goes on warning of the dead node.
    guide recover "$words" 's/^pennyrail status/& || true/'
    has 1001 5000
    on 10.0.0.3 start
    repaired
done

guide backup 'fence --move-to'
on '10.0.0.1 10.0.0.2 10.0.0.3' eval 'echo PENNYRAIL_FENCE=s3://far-bucket/ledger-fence >> /etc/pennyrail/env'
kill -STOP $(cat machines/*/pid)
on '10.0.0.1 10.0.0.2 10.0.0.3' cut_power
mv s3/my-bucket away
on '10.0.0.1 10.0.0.2 10.0.0.3' start
status_says --without-archive
# Status goes on warning of the archive.
guide recover --without-archive 's/^pennyrail status/& || true/'
has 1001 5000
mv -T away s3/my-bucket
healthy

on 10.0.0.2 lose_disk
pennyrail pay 1001 reserve:PNY 1
pennyrail pay reserve:PNY 1001 1
on 10.0.0.3 lose_disk
on '10.0.0.2 10.0.0.3' start
status_says 'pennyrail rebuild --from n1'
guide recover 'pennyrail rebuild'
has 1001 5000
repaired

key=$(pennyrail key)
pennyrail pay 1001 reserve:PNY 1000 --key "$key"
echo "1001 $key" > confirmed.txt
on '10.0.0.2 10.0.0.3' lose_disk
status_says 'No majority'
PENNYRAIL_TOKEN=$(cat keys/node/secret) says 'has ended' guide salvage 'pennyrail salvage' s/n4,n7/n2,n3/
backup=$(tail -1 said) cluster=$(grep -oP '^Cluster \K\w+' said)
on 10.0.0.1 guide backup data.old
on '10.0.0.1 10.0.0.2 10.0.0.3' guide backup ledger-2 "s/ledger-2|/&; s|ledger-fence|fence-2|/"
on 10.0.0.1 guide backup 'pennyrail init' "s/^BACKUP=[^ ]* OLD=[^ ]*/BACKUP=$backup OLD=$cluster/"
on '10.0.0.1 10.0.0.2 10.0.0.3' start
until pennyrail audit; do sleep 1; done
guide salvage --only
pennyrail pay 1001 reserve:PNY 1000 --key "$key"
rm "$(grep -l -e --only examples/salvage.*)"
guide salvage 'pennyrail resume'
pennyrail pay 1001 reserve:PNY 1
has 1001 3999
# Nothing was lost, so the account was not needed.
says "no account" guide salvage loss:PNY 's/$/ 2>\&1 || true/'
