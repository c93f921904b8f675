"""PENNYRAIL=/path/to/pennyrail python3 502_latest_folders_contradicted.py [--forgotten] [--control]. Exits 1 if the bug shows, 0 if not, 2 if the set-up failed.
All three nodes start on old copies by mistake, and confirm nothing (shard_outdated). The latest folders are then put back:
by default one node at a time; with --forgotten with every node stopped, but one starts before its own is back; with --control all at once.
In every case the guide's cure is then followed to the letter: all are stopped, and all start on their latest folders."""

import signal
import os
import shutil
import subprocess
import sys
import time

from harness import CONTROL, Cluster, need, say, until, verdict


c = Cluster(3).up()
rider, shop = c.open(1001, 1000), c.open(1002)
time.sleep(2)


def findings():
    return [f["code"] for f in c.api(0, "GET", "/v1/status")[1].get("findings", [])]


[
    p.send_signal(signal.SIGSTOP) for p in c.procs.values()
]  # Snapshots of running volumes.
[
    p.wait()
    for p in [
        subprocess.Popen(["cp", "-a", c.data(n), c.data(n) + ".old"]) for n in range(3)
    ]
]
[p.send_signal(signal.SIGCONT) for p in c.procs.values()]
for _ in range(14):
    need(c.outcome(10, 0, rider, shop, 10)[0] == 201, "no payment")
    time.sleep(1)
c.kill()
for n in range(3):
    shutil.rmtree(c.witness(n))
    os.mkdir(c.witness(n))
    os.rename(c.data(n), c.data(n) + ".latest")
    os.rename(c.data(n) + ".old", c.data(n))
c.start()
until(
    lambda: "shard_outdated" in findings(), 30, "the old copies were not found outdated"
)


def back(n):
    if os.path.exists(c.data(n) + ".latest"):
        os.rename(c.data(n), c.data(n) + ".old")
        os.rename(c.data(n) + ".latest", c.data(n))


if CONTROL:
    pass
elif "--forgotten" not in sys.argv:
    for n in range(3):
        c.kill(n)
        back(n)
        c.start(n)
        time.sleep(3)
else:
    c.kill()
    back(0)
    back(1)
    c.start()
    time.sleep(6)
    say("with two latest folders:", findings())
c.kill()
[back(n) for n in range(3)]
c.start()
account = until(lambda: c.account(0, rider), 20)
verdict(
    (account or {}).get("balance") != 860,
    f"on all three latest folders, a read gives {account}, and status finds {findings()}",
)
