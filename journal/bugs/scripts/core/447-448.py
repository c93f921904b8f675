# ruff: noqa: E401, E402, E701, E702, E731
"""PENNYRAIL=/path/to/pennyrail python3 447-448.py MODE. Exits 1 if one balance is spent in both clusters, 0 if not, 2 if the set-up failed. It needs cc.
Three old nodes lose the archive, and are replaced; the replacement waits out their lease of 8 s. Meanwhile:
  paused    two machines are frozen with their clocks; the third is only paused (SIGSTOP), so its clocks run on and are right
  awake     control of that: the third runs throughout
  behind    only the leader is frozen; one follower runs throughout, with a clock that is a minute behind; the other is off
  right     control of that: the follower's clock is right
  440       as `right`, but the node that is off had been an hour ahead"""

import os
import subprocess
import sys
import time

from harness import Cluster, key, need, say, verdict


import re
import signal
import struct

MODE = sys.argv[1]
old, new = Cluster(3), Cluster(3)
subprocess.run(
    [
        "cc",
        "-shared",
        "-fPIC",
        "-O2",
        "-o",
        old.dir + "/clock.so",
        os.path.dirname(os.path.abspath(__file__)) + "/clock.c",
        "-ldl",
    ],
    check=True,
)


def shift(node, seconds):
    file = os.open(f"{old.dir}/c{node}.clock", os.O_WRONLY | os.O_CREAT)
    os.write(file, struct.pack("qq", *[int(seconds * 1e9)] * 2))
    os.close(file)


[shift(n, 0) for n in range(3)]
old.envs = {
    n: {"LD_PRELOAD": old.dir + "/clock.so", "SYNC_FAULT": f"{old.dir}/c{n}"}
    for n in range(3)
}
old.up("--lease", "8s")
rider, shop, kiosk = old.open(1001, 100), old.open(1002), old.open(1003)
time.sleep(4)
backup = re.findall(r"^\d{8}-\d+-\d+$", old.cli("backup")[1], re.M)[-1]
cluster = (
    old.cli("backups", "list", "--from", old.archive)[1]
    .splitlines()[0]
    .split()[-1]
    .rstrip(":")
)
leader, voters = old.root()
second, third = (n for n in voters if n != leader)
for n in voters:
    old.faults(
        n,
        without_archive=True,
        skew_ms=-60_000
        if (n, MODE) == (second, "behind")
        else 3600_000
        if (n, MODE) == (third, "440")
        else 0,
    )
time.sleep(1.5)
frozen = [leader, second] if MODE in ("paused", "awake") else [leader]
stopped = frozen + [third] * (MODE == "paused")
if len(frozen) == 1:
    old.kill(third)
[old.procs[n].send_signal(signal.SIGSTOP) for n in stopped]
time.sleep(0.02)
began = time.time()
need(
    new.cli(
        "init",
        *new.where(0),
        "--restore",
        backup,
        "--from",
        old.archive,
        "--replace",
        cluster,
    )[0]
    == 0,
    "no restore",
)
new.start()
need(new.outcome(60, 0, rider, shop, 100)[0] == 201, "the replacement does not serve")
say("the replacement has paid the rider's 100 to the shop")
time.sleep(3)
lost = time.time() - began
[shift(n, -lost) for n in frozen]
[old.procs[n].send_signal(signal.SIGCONT) for n in reversed(stopped)]
time.sleep(1.5)  # So every old node has heard the clock that ran on.
read = old.account(leader, rider)
status, answer = old.outcome(4, leader, rider, kiosk, 100, key(-lost))
verdict(
    status == 201 or read,
    f"{lost:.0f} s after the freeze the replaced cluster answers a payment of the same 100 with {status} {answer.get('status')}, and a read with balance {read and read['balance']}",
)
