"""Four nodes, one shard. A follower's disk runs short, its replica moves, and that disk is enlarged. Then the leader's disk runs short.
Needs root, for tmpfs. Uses journal/bugs/scripts/salvage/harness.py. --control: the second short disk is another follower's."""

import atexit
import os
import shutil
import subprocess
import time
from harness import CONTROL, Cluster, say, verdict

c, NODES = Cluster(4, []), range(4)
for n in NODES:
    os.makedirs(c.data(n))
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=800m,mode=700", "disk", c.data(n)],
        check=True,
    )
    atexit.register(subprocess.run, ["umount", "-l", c.data(n)])
c.up().must("load", 1_000_000, "PNY")
time.sleep(12)


def resize(n, size):
    subprocess.run(["mount", "-o", f"remount,size={size}", c.data(n)], check=True)


def leader():
    return c.leader_of("")


def follower():
    return next(n for n in c.nodes_of("") if n != leader())


def squeeze(n):
    resize(n, max(45 << 20, shutil.disk_usage(c.data(n)).used + (14 << 20)))
    began = time.time()
    while n in c.nodes_of("") and time.time() < began + 100:
        time.sleep(0.5)
    say(
        f"n{n} was short for {time.time() - began:.0f} s; the shard is on {c.nodes_of('')}, led by n{leader()}"
    )
    return n in c.nodes_of("")


first = follower()
assert not squeeze(first)
resize(first, "800m")
time.sleep(10)
stays = squeeze(follower() if CONTROL else leader())
print(c.cli("status")[1], c.cli("nodes")[1])
verdict(
    stays,
    "the shard stays on a full disk for 100 s beside an idle node with an empty one"
    if stays
    else "the shard left the full disk",
)
