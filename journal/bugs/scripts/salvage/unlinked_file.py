"""A shard is lost whole. One of its files since the backup is missing, and the later ones show the gap. --control damages it instead.
With --unreadable a socket takes its place, so that every read fails."""

import glob
import os
import stat
import sys
import time

from harness import (
    CONTROL,
    Cluster,
    accounts_under,
    need,
    say,
    two_shards,
    until,
    verdict,
)

c = two_shards(["--retry-window", "2s"])
ids = accounts_under("1")
payer, shop = c.open(next(ids), 1000), c.open(next(ids))


def files():
    return set(glob.glob(c.archive + "/history/date=*/*.parquet"))


time.sleep(9)
c.backup()
written = []
for amount in (100, 20, 3):
    before = files()
    c.pay(payer, shop, amount)
    written += until(lambda: files() - before, 20, "no file")
    time.sleep(1)
lost = c.nodes_of("1")
c.destroy(*lost)
saved = open(written[0], "rb").read()
os.remove(written[0])
CONTROL and open(written[0], "wb").write(saved[:-9])
if is_unreadable := "--unreadable" in sys.argv and not CONTROL:
    os.mknod(written[0], stat.S_IFSOCK | 0o600)
code, report = c.salvage(lost)
if is_unreadable:
    verdict(code != 0, f"the salvage cannot finish: {report}")
need(code == 0, report)
say("unreadable_files:", report["unreadable_files"], report["currencies"])
open(written[0], "wb").write(saved)
if report["unreadable_files"]:
    say("It is named, so the operator runs the salvage again.")
    code, report = c.salvage(lost)
c.kill()
balance = Cluster(3).restore(report["name"], c).account(shop)["balance"]
verdict(
    balance != 123,
    f"every file is back, the restore passes with no flag, and the shop has {balance} of 123",
)
