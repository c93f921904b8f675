"""`prune` counts a backup that `check` and a restore refuse for a damaged file of history, and deletes the only one that they accept."""

import glob
import os
import time

from harness import CONTROL, Cluster, need, say, until, verdict

c = Cluster(3, ["--retry-window", "2s"]).up()
c.open(1001, 500)
c.open(1002)
time.sleep(8)
old = c.backup()


def files():
    return set(glob.glob(c.archive + "/history/date=*/**/*.parquet", recursive=True))


before = files()
c.pay(1001, 1002, 5)
new = until(lambda: files() - before, 30, "no file")
time.sleep(8)
newest = c.backup()
c.kill()
if not CONTROL:
    for file in new:
        os.truncate(file, os.path.getsize(file) // 2)
need(c.cli("backups", "check", old)[0] == 0, "the old one is not sound")
say(c.cli("backups", "check", newest))
say(c.cli("backups", "prune", "--keep", 1))
verdict(
    all(c.cli("backups", "check", it)[0] for it in (old, newest)),
    "no backup that passes `check` is left",
)
