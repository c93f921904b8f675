"""The mirror case. A healthy shard's payer pays a shop whose shard is then lost whole. The file with the debit is missing during the
salvage, which does not name it, and is put back for the restore. The shop is never credited. --control leaves the file alone."""

import glob
import os
import time

from harness import (
    CONTROL,
    Cluster,
    DIR,
    accounts_under,
    key,
    need,
    say,
    until,
    verdict,
)

c = Cluster(6, ["--retry-window", "6s"]).up().split("")
until(
    lambda: len(set(c.nodes_of("0")) & set(c.nodes_of("1"))) < 2,
    30,
    "the shards share their nodes",
)
payer, shop = c.open(next(accounts_under("0")), 1000), c.open(next(accounts_under("1")))


def files():
    return set(glob.glob(c.archive + "/history/date=*/*.parquet"))


time.sleep(6)
c.backup()
# Just after a file has been written, the next is furthest away.
before = files()
c.open(next(accounts_under("1", 5000)))
until(lambda: files() != before, 20, "nothing is archived")
before, lost, id = files(), c.nodes_of("1"), key()
need(c.pay(payer, shop, 100, id)[1]["status"] == "settled", "no payment")
until(lambda: c.api("GET", "/v1/audit")[1]["currencies"][0]["in_flight"] == 0, 5)
time.sleep(0.03)
c.destroy(*lost)
time.sleep(12)
new = sorted(files() - before)
need(len(new) == 1, f"{len(new)} new files")
CONTROL or os.rename(new[0], DIR + "/away")
code, report = c.salvage(lost)
need(code == 0, report)
say({it: report[it] for it in ("exposed", "unreadable_files", "currencies")})
CONTROL or os.rename(DIR + "/away", new[0])
c.kill()
d = Cluster(3).restore(report["name"], c)
say("The retry:", d.pay(payer, shop, 100, id))
say(
    "payer, shop:",
    balances := (d.account(payer)["balance"], d.account(shop)["balance"]),
)
verdict(
    balances != (900, 100), "a settled payment from a healthy range is never credited"
)
