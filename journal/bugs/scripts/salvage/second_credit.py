"""A restored cluster's first backup is pruned. Two shards lose their majorities, one while it remembers a payment from before the restore and
the other after it has forgotten it. Each has a surviving replica. The salvage credits that payment again, with no retry. The control does not prune."""

import time

from harness import CONTROL, Cluster, accounts_under, need, say, verdict

a = Cluster(3, ["--retry-window", "15s"]).up()
rider, shop = a.open(next(accounts_under("1")), 500), a.open(next(accounts_under("0")))
need(a.pay(rider, shop, 70)[0] == 201, "no fare")
time.sleep(6)
a.split("")
origin = a.backup()
a.backup()
a.kill()
b = Cluster(6, ["--retry-window", "25s"]).restore(origin, a).well()
if not CONTROL:
    a.must("backups", "prune", "--keep", 1)
first, second = b.nodes_of("1"), b.nodes_of("0")
need(not set(first) & set(second), "the shards share nodes")
b.destroy(*first[:2])
time.sleep(40)
b.destroy(*second[:2])
code, report = b.salvage(first[:2] + second[:2])
if code and "changed nothing" in report:
    verdict(False, "refused: " + report)
need(code == 0, report)
say(report["exposed"], report["currencies"])
b.kill()
entries = Cluster(3).restore(report["name"], b).statement(shop)
say(entries)
verdict(len(entries) != 1, f"one payment has {len(entries)} credits")
