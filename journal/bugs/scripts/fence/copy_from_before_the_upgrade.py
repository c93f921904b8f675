"""The archive was moved to a share under the released program (PREVIOUS), and the old files still lie beneath the mount point. After the
upgrade the share is away for 12 s. The control makes that copy after the upgrade. Renames stand in for the unmount."""

import os
import signal
import time
from harness import BIN, CONTROL, Cluster, DIR, run, say, until, verdict

a = Cluster(3, ["--retry-window", "2s"], program=os.environ["PREVIOUS"]).up()
a.open(1, 100), a.open(2)
beneath, share = DIR + "/beneath", DIR + "/share"


def copy():
    until(lambda: run(["cp", "-aT", a.archive, beneath])[0] == 0, 10, "no copy")


CONTROL or copy()
a.program = BIN
for node in range(3):
    a.kill(node, how=signal.SIGTERM), a.start(node), a.well()
a.must("upgrade")
a.pay(1, 2, 1)
time.sleep(8)
CONTROL and copy()
os.rename(a.archive, share), os.rename(beneath, a.archive)
a.pay(1, 2, 2)
time.sleep(12)
os.rename(a.archive, beneath), os.rename(share, a.archive)
time.sleep(10)
say(a.cli("status")[1][-450:])
code, text = a.cli("backups", "check", a.backup())
verdict(code, "history was written beneath the mount point: " + text)
