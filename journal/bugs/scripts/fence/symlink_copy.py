"""Bug 574's case for a node that starts on the copy. The nodes' --archive goes through a symbolic link. The control gives them the plain path.
Renames stand in for the unmount."""

import glob
import os
import signal
import time
from harness import BIN, CONTROL, Cluster, DIR, PREVIOUS, run, say, until, verdict

os.mkdir(DIR + "/real"), os.symlink(DIR + "/real", DIR + "/link")
a = Cluster(
    3,
    ["--retry-window", "2s"],
    program=PREVIOUS,
    archive=DIR + ("/real" if CONTROL else "/link") + "/archive",
).up()
a.open(1, 100), a.open(2)
beneath, share = DIR + "/beneath", DIR + "/share"
until(lambda: run(["cp", "-aT", a.archive, beneath])[0] == 0, 10, "no copy")
a.program = BIN
for node in range(3):
    a.kill(node, how=signal.SIGTERM), a.start(node), a.well()
a.must("upgrade"), a.pay(1, 2, 1), time.sleep(8)


def files():
    return set(glob.glob(a.archive + "/history/*/*.parquet"))


os.rename(a.archive, share), os.rename(beneath, a.archive)
before = files()
for node in range(3):
    a.kill(node, how=signal.SIGTERM), a.start(node), time.sleep(2)
a.pay(1, 2, 2), time.sleep(14)
say("files written into the copy:", len(files() - before))
os.rename(a.archive, beneath), os.rename(share, a.archive)
time.sleep(10)
say("statement:", a.api("GET", "/v1/accounts/1/entries")[0], a.cli("status")[1][-450:])
code, text = a.cli("backups", "check", a.backup())
verdict(code, "history was written beneath the mount point: " + text)
