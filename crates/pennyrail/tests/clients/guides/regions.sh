# A standby in another region, and a switch-over that a caller with the Python package follows.
old='10.0.0.1 10.0.0.2 10.0.0.3' new='10.0.1.1 10.0.1.2 10.0.1.3'
deploy "$old" "$short_lease"
set -a; . ~/pennyrail-kit/env; set +a
guide regions second-place
guide regions standby-kit
on "$new" set_up ~/standby-kit
on 10.0.1.1 guide regions 'standby follow'
on "$new" start
until guide regions 'standby status'; do sleep 1; done

cat > caller.py <<'END'
import os, pathlib, sys, time
import pennyrail
ledger = pennyrail.Client([f"https://{host}:7101" for host in sys.argv[1:]], os.environ["PENNYRAIL_TOKEN"], ca=os.environ["PENNYRAIL_CA"], timeout=60)
paid = 0
while not pathlib.Path("switched").exists():
    outcome = ledger.transfer(pennyrail.new_key(), {"from": "reserve:PNY", "to": "1001", "amount": 1})
    assert isinstance(outcome, pennyrail.Committed), outcome
    paid += 1
    time.sleep(0.05)
print(paid)
END
"$PACKAGES/python/bin/python" caller.py $old $new > paid &
says 'nothing has been lost' guide regions 'standby switch'
touch switched
wait $!
export PENNYRAIL_NODE=10.0.1.1:7100,10.0.1.2:7100
has 1001 $((5000 + $(cat paid)))
says 'It serves' guide regions 'standby promote'
