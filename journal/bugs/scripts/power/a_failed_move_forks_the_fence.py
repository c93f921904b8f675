"""G23a, B3: a cluster and its replacement never both serve. They do if a sync once failed in `fence --move-to`, and the fence's machine then lost power.

The command fails, and after the power cut `pennyrail fence` says that the fence has not moved, so the operator leaves it there. But the nodes
have followed the unsynced link, for good. A later restore from a copy of the archive meets no fault, closes the fence and waits out the lease.
The old nodes never see that. With --control the call before that sync fails.
"""

import shutil
from faults import FaultyCluster
from harness import CONTROL, Cluster, FUNDS, key, need, say, sleep, until, verdict
import re

c, new = FaultyCluster("a1 b1 c1", more_disks=["far", "elsewhere"]), Cluster("d1 e1 f1")
fence = c.mnt + "/far/fence"
c.flags += ["--fence", fence]
c.up("--lease", "6s", *c.flags, accounts=10)
backup = c.cli("backup")[1].split()[-1]


def run(*args):
    code, text = c.cli(*args)
    say(args[0], "exits with", f"{code}:", text.replace(c.mnt, "").replace(new.dir, "").replace("\n", " ")[-260:])
    return code, text


c.ctl("arm", "far", *(["link", "2"] if CONTROL else ["syncdir", "leases"]), 1, "eio", "-")
moved = run("fence", "--archive", c.archive, "--move-to", c.mnt + "/elsewhere/fence")[0] == 0
sleep(1), c.cut("far", mode="none")
code, text = run("fence", "--archive", c.archive)
need(not moved and code == 0, "the move was not cut short")
sleep(15), run("status")

shutil.copytree(c.archive, new.dir + "/copy")
old = re.search("[0-9a-f]{16}", text)[0]
need(
    run("init", *new.where("d1"), "--restore", backup, "--from", new.dir + "/copy", "--replace", old)[0] == 0,
    "cannot restore",
)
new.start(*new.names)


def spend(cluster, payee, seconds):
    id = key()
    return until(lambda: (answer := cluster.pay(1, payee, FUNDS, id, timeout=2))[0] == 201 and answer[1], seconds)


say("the new cluster:", need(spend(new, 2, 60), "the new cluster does not serve"))
sleep(10)
paid = spend(c, 3, 5)
say("the old cluster:", paid, "its nodes' exit codes:", [it.poll() for it in c.procs.values()])
verdict(paid, "both clusters serve, and each has paid out the whole balance of account 1")
