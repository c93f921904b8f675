"""After a salvage, a restore and `resume`, the cluster's own first scheduled backup is restored. --control takes another after `resume`."""

import glob
import os

from harness import (
    CONTROL,
    Cluster,
    accounts_under,
    key,
    need,
    salvaged,
    say,
    two_shards,
    until,
    verdict,
)

a = two_shards()
payer, shop = a.open(next(accounts_under("1")), 5000), a.open(next(accounts_under("0")))
a.backup()
b, report = salvaged(a, a.nodes_of("1"), resumes=False)
name = os.path.basename(
    os.path.dirname(
        until(
            lambda: glob.glob(b.archive + "/backups/*/manifest*"),
            100,
            "no scheduled backup",
        )[0]
    )
)
b.must("resume")
need(b.pay(payer, shop, 1)[0] == 201, "no payment")
name = b.backup() if CONTROL else name
b.kill()
c = Cluster(3)
say(
    c.init(
        "--restore",
        name,
        "--from",
        b.archive,
        "--replace",
        b.id,
        "--stopped",
        b.id,
        "--nodes",
        "3",
    )
)
c.start()
until(lambda: c.cli("audit")[0] == 0, 90, "no audit")
c.backup()
status = c.cli("status")[1]
got = c.pay_once(payer, shop, 1, key())
verdict(
    (got[0] != 201) != ("paused" in status),
    f"a payment gets {got}, and status says: {status}",
)
