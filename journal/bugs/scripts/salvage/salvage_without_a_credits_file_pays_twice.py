"""A payer's shard is lost whole before it has archived a debit. The payee's healthy shard archives the credit, and that one file is
then missing (or, with --damaged, has one wrong byte). The salvage rebuilds no debit, so the key pays the shop a second time.
A missing file is not even named. With --put-back the operator returns the file when the restore names it. --control leaves it alone."""

import glob
import os
import sys
import time

from harness import CONTROL, Cluster, accounts_under, key, need, say, until, verdict

c = Cluster(6, ["--retry-window", "2s"]).up().split("")
until(
    lambda: len(set(c.nodes_of("0")) & set(c.nodes_of("1"))) < 2,
    30,
    "the shards share their nodes",
)
payer, shop = c.open(next(accounts_under("1")), 1000), c.open(next(accounts_under("0")))


def files():
    return set(glob.glob(c.archive + "/history/date=*/*.parquet"))


time.sleep(6)
c.backup()
before, lost, id = files(), c.nodes_of("1"), key()
need(c.pay(payer, shop, 100, id)[1]["status"] == "settled", "no payment")
c.destroy(*lost)
time.sleep(12)
new = sorted(files() - before)
need(len(new) == 1, "not only the credit was archived")
saved = open(new[0], "rb").read()
if not CONTROL:
    os.remove(new[0])
    if "--damaged" in sys.argv:
        open(new[0], "wb").write(
            bytes(byte ^ (place == 40) for place, byte in enumerate(saved))
        )
code, report = c.salvage(lost)
need(code == 0, report)
say({it: report[it] for it in ("unreadable_files", "rebuilt", "currencies")})
c.kill()
d, flags = Cluster(3), ["--replace", c.id, "--stopped", c.id, "--nodes", "3"]
if "--put-back" in sys.argv and not CONTROL:
    say("restore:", d.init("--restore", report["name"], "--from", c.archive, *flags))
    open(new[0], "wb").write(saved)
elif not CONTROL:
    flags.append("--skip-history-check")
d.restore(report["name"], c, *flags)
say("The request is sent again with its first key:", d.pay_once(payer, shop, 100, id))
time.sleep(1)
balances = d.account(payer)["balance"], d.account(shop)["balance"]
say("payer, shop:", balances)
if "--put-back" in sys.argv:
    say(d.statement(shop))
verdict(balances[1] != 100, "one key has credited the shop twice")
