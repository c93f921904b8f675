"""A restored cluster has no backup of its own yet, and the one that it came from has been pruned. A shard is lost whole. Every file of
history is there, yet the salvage starts that range from nothing: payments from a safe range lose their credits, and a key pays twice.
--damaged flips one bit of that backup in place of the prune. --rerun has the cluster take its own backup, salvages, prunes, and salvages again.
--without-backup is passed to the salvage, which may then lose the balance. The control leaves the prune out."""

import glob
import shutil
import sys
import time

from harness import CONTROL, Cluster, accounts_under, bits, key, need, say, verdict

flags = ["--retry-window", "2s"]
a = Cluster(3, flags).up().split("")
reserve = a.final("PUT", "/v1/currencies/PNY", {"supply": 10**12})[1]["reserve"]
safe = bits(reserve)[0]
gone = "10"[int(safe)]
rider, shop = a.open(next(accounts_under(gone))), a.open(next(accounts_under(safe)))
top_up, fare = key(), key()
need(a.pay(reserve, rider, 500, top_up)[0] == 201, "no top-up")
time.sleep(0.5)
need(a.pay(rider, shop, 70, fare)[0] == 201, "no fare")
time.sleep(15)
a.backup()
origin = a.backup()
if "--damaged" not in sys.argv:
    a.backup()
a.kill()
b = Cluster(6, flags).restore(origin, a).well()
if "--rerun" in sys.argv:
    b.backup()
if CONTROL:
    pass
elif "--damaged" in sys.argv:
    part = [it for it in glob.glob(f"{a.archive}/backups/{origin}/*-0")][0]
    data = bytearray(open(part, "rb").read())
    data[len(data) // 2] ^= 1
    open(part, "wb").write(data)
else:
    say(a.must("backups", "prune", "--keep", 1))
need(b.pay(reserve, rider, 5)[0] == 201, "no second top-up")
time.sleep(4)
say(
    "Before: rider",
    b.account(rider)["balance"],
    "shop",
    b.account(shop)["balance"],
    b.nodes_of(gone),
    b.nodes_of(safe),
)
lost = b.nodes_of(gone)
need(len(set(lost) & set(b.nodes_of(safe))) < 2, "the shards share nodes")
b.destroy(*lost)
gives_up = [it for it in sys.argv if it == "--without-backup"]
if "--rerun" not in sys.argv:
    shutil.rmtree(
        b.archive + "/backups", ignore_errors=True
    )  # It has taken one by its schedule.
code, report = b.salvage(lost, *gives_up)
if code == 0 and "--rerun" in sys.argv:
    say(b.must("backups", "prune", "--keep", 1))
    code, report = b.salvage(lost)
if code and "changed nothing" in report:
    verdict(False, "refused: " + report)
need(code == 0, report)
say(report["exposed"], report["currencies"])
need(
    all(it["prefix"].startswith(gone) for it in report["exposed"]),
    "the reserve is exposed",
)
b.kill()
c = Cluster(3, flags).restore(report["name"], b)
c.open(rider)
say("The top-up's retry:", c.pay(reserve, rider, 500, top_up))
balance = c.account(rider)["balance"]
say("After: rider", balance, "of 435")
c.pay(reserve, rider, 100)
time.sleep(0.5)
say("The fare's retry, after a new top-up:", c.pay_once(rider, shop, 70, fare))
time.sleep(1)
entries = c.statement(shop)
say("The shop's statement:", entries)
verdict(
    (balance != 435 and not gives_up) or len(entries) != 1,
    f"the rider has {balance} of 435, and one key has credited the shop {len(entries)} times",
)
