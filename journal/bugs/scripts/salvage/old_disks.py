"""A whole shard is lost and salvaged. Snapshots of its three volumes turn up, so the operator starts them beside the halted nodes and salvages
again "for a better backup". The salvage sees that they are older than the latest backup, yet builds on them, and uses neither that backup nor
the history before it. With --freeze the snapshots are later than the backup, and only a freeze and a hold follow them: both are in the archive,
and both are dropped, with no range exposed. The control leaves the snapshots out."""

import os
import signal
import sys
import time

from harness import CONTROL, Cluster, accounts_under, bits, key, need, run, say, verdict

flags, is_freeze = ["--retry-window", "2s"], "--freeze" in sys.argv
a = Cluster(6, flags).up().split("").well()
reserve = a.final("PUT", "/v1/currencies/PNY", {"supply": 10**12})[1]["reserve"]
safe = bits(reserve)[0]
gone = "10"[int(safe)]
rider, shop = (
    a.open(next(accounts_under(gone)), 100),
    a.open(next(accounts_under(safe))),
)
lost = a.nodes_of(gone)
need(len(set(lost) & set(a.nodes_of(safe))) == 0, "the shards share nodes")
if is_freeze:
    a.backup()
time.sleep(3)
for it in lost:
    a.procs[it].send_signal(signal.SIGSTOP)
    need(
        run(["cp", "-a", "--sparse=always", a.data(it), a.data(it) + ".snapshot"])[0]
        == 0,
        "no snapshot",
    )
    a.procs[it].send_signal(signal.SIGCONT)
top_up, fare = key(), key()
if is_freeze:
    need(
        a.final(
            "POST",
            "/v1/holds",
            {"account": str(rider), "amount": 60, "expires_in_s": 3600},
            key(),
        )[0]
        == 201,
        "no hold",
    )
    a.must("freeze", rider)
else:
    need(a.pay(reserve, rider, 500, top_up)[0] == 201, "no top-up")
    time.sleep(0.5)
    need(a.pay(rider, shop, 70, fare)[0] == 201, "no fare")
time.sleep(15)
if not is_freeze:
    a.backup()
before = a.account(rider)
need(lost == a.nodes_of(gone), "the shard has moved")
a.destroy(*lost)
code, report = a.salvage(lost)
need(code == 0, report)
if not CONTROL:
    for it in lost:
        os.rename(a.data(it) + ".snapshot", a.data(it))
    for it in lost:
        a.start(it)
        time.sleep(2)
code, report = a.salvage(lost)
need(code == 0, report)
say("Exposed:", report["exposed"], report["currencies"])
a.kill()
c = Cluster(3, flags).restore(report["name"], a)
after = c.account(rider)
say("Before:", before)
say("After: ", after)
if is_freeze:
    verdict(
        after != before and not report["exposed"],
        f"no range is exposed, and the frozen card's payment of 100 gets {c.pay(rider, shop, 100)[0]}",
    )
say("The top-up's retry:", c.pay(reserve, rider, 500, top_up))
say("The fare's retry:", c.pay(rider, shop, 70, fare))
time.sleep(1)
times = len(c.statement(shop))
verdict(
    after != before or times != 1,
    f"the rider has {after['balance']} of {before['balance']}, and one key has credited the shop {times} times",
)
