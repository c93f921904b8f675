"""After a salvage, a restore and `resume`, the cluster's own first scheduled backup is restored. --control takes another after `resume`."""

import glob
import os

from harness import CONTROL, Cluster, accounts_under, key, need, salvaged, say, two_shards, until, verdict

a = two_shards()
payer, shop = a.open(next(accounts_under("1")), 5000), a.open(next(accounts_under("0")))
a.backup()
b, report = salvaged(a, a.nodes_of("1"))
name = os.path.basename(os.path.dirname(until(lambda: glob.glob(b.archive + "/backups/*/manifest*"), 100, "no scheduled backup")[0]))
b.must("resume")
need(b.pay(payer, shop, 1)[0] == 201, "no payment")
name = b.backup() if CONTROL else name
b.kill()
c = Cluster(3)
say(c.init("--restore", name, "--from", b.archive, "--replace", b.id, "--stopped", b.id, "--nodes", "3"))
c.start()
until(lambda: c.cli("audit")[0] == 0, 90, "no audit")
c.backup()
say(c.well().cli("status"), c.api("GET", "/readyz")[0])
got = c.api("POST", "/v1/transfers", {"from": str(payer), "to": str(shop), "amount": 1}, {"Idempotency-Key": key()})
verdict(got[0] != 201, f"status finds nothing wrong, and a payment gets {got}")
