"""The fence is in a third place. The archive was moved under the released program (PREVIOUS), and one node kept the old path. The first two
nodes to be upgraded have the true archive, which takes the first generation and much history. The third writes a little to the old
folder before its own upgrade. The control leaves that write out. Harness: journal/bugs/scripts/fence."""

import glob
import os
import signal
import time
from harness import BIN, CONTROL, Cluster, DIR, PREVIOUS, need, run, say, until, verdict

F = DIR + "/fence"
a = Cluster(3, ["--fence", F, "--retry-window", "2s"], program=PREVIOUS).up(
    "--fence", F
)
a.open(1, 1000), a.open(2), a.backup(), time.sleep(8)
old, new = a.archive, DIR + "/new"
need(run(["cp", "-a", old, new])[0] == 0, "no copy")
last = a.leader_of("")


def read(path):
    return os.path.exists(path) and open(path).read().strip()


def files(place):
    return len(glob.glob(place + "/history/**/*.parquet", recursive=True))


def show(when):
    say(
        when,
        {
            name: (read(it + "/leases/generation"), files(it))
            for name, it in (("true", new), ("old", old))
        },
        "latest",
        read(F + "/leases/latest-generation"),
    )


def upgrade(node, archive):
    a.archive = archive
    node in a.procs and a.kill(node, how=signal.SIGTERM)
    a.start(node, program=BIN)
    a.archive = new
    until(lambda: a.api("GET", "/readyz", at=node)[0] == 200, 15)


for node in {0, 1, 2} - {last}:
    upgrade(node, new)
time.sleep(3), show("two nodes are upgraded; (generation, files):")
if not CONTROL:
    before = files(old)
    (
        a.pay(1, 2, 1),
        until(lambda: files(old) > before, 20, "nothing went to the old folder"),
    )
a.archive = old
a.kill(last, how=signal.SIGTERM), a.start(last)  # The lead passes to an upgraded node.
a.archive, a.program = new, BIN
for _ in range(15):
    a.pay(1, 2, 1), time.sleep(1)
say("backup:", a.cli("backup", limit=20)), show("before the last upgrade:")
upgrade(last, old), time.sleep(35), show("after it:")
say(a.cli("status")[1][-1500:])
say("backup:", a.cli("backup", limit=15))
verdict(
    read(old + "/leases/generation") == read(F + "/leases/latest-generation"),
    "the old folder has displaced the true archive, which has more history",
)
