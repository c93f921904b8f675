"""A restored cluster has a backup of its own. Its ancestor's archive is on an S3 server that is down. A salvage passes its checks,
halts the healthy shard for good, and then cannot finish. In the control that server stays up."""

import time

from harness import CONTROL, Cluster, accounts_under, minio, need, say, until, verdict

server, flags = minio("old"), ["--retry-window", "1s"]
a = Cluster(3, flags, archive="s3://old/ledger").up().split("")
rider, shop = (
    a.open(next(accounts_under("0")), 10**6),
    a.open(next(accounts_under("0", 2000))),
)
for _ in range(400):
    a.pay(rider, shop, 1), time.sleep(0.1)
backup = a.backup()
a.kill()
c = Cluster(6, flags).restore(backup, a).well()
until(
    lambda: len(set(c.nodes_of("0")) & set(c.nodes_of("1"))) < 2,
    30,
    "the shards share their nodes",
)
time.sleep(3)
c.backup()
lost = c.nodes_of("1")[:2]
c.destroy(*lost)
CONTROL or (server.kill(), server.wait())
need(c.pay(rider, shop, 1)[0] == 201, "the healthy shard does not serve")
code, report = c.salvage(lost)
say("salvage:", code, report)
say("A read of the healthy shard now gets", c.api("GET", f"/v1/accounts/{rider}")[0])
verdict(
    code != 0 and "unfinished" in report,
    "the salvage has ended the cluster, and can write no backup",
)
