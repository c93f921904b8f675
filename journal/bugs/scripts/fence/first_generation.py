"""The fence is in a third place. The archive was moved under the released program, and the old folder is still there. The first node to be
upgraded starts for a few seconds with the old path (or on a copy beneath the mount point), and is then corrected. The control has no slip."""

import signal
import time
from harness import BIN, CONTROL, Cluster, DIR, PREVIOUS, need, run, say, until, verdict

F = DIR + "/fence"
a = Cluster(3, ["--fence", F, "--retry-window", "2s"], program=PREVIOUS).up(
    "--fence", F
)
a.open(1, 100), a.open(2)
a.kill(how=signal.SIGTERM)
old, new = a.archive, DIR + "/new"
need(run(["cp", "-a", old, new])[0] == 0, "no copy")
a.archive = new
a.start(), a.well(), a.pay(1, 2, 1), a.backup()
a.program = BIN
if not CONTROL:
    a.archive = old
    a.kill(0, how=signal.SIGTERM), a.start(0), time.sleep(4)
    say("status with n0 on the old folder:", a.cli("status")[0])
    a.archive = new
for node in range(3):
    a.kill(node, how=signal.SIGTERM), a.start(node)
    until(lambda: a.api("GET", "/readyz", at=node)[0] == 200, 15)
a.pay(1, 2, 1), time.sleep(10)
say(a.cli("status")[1][-900:])
code, text = a.cli("backup", limit=40)
verdict(code, "every node refuses the true archive: " + text)
