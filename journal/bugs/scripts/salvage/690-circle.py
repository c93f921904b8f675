"""Seven nodes whose disks are each too small to hold the one shard without being short. No load. The moves are counted.
Needs root, for tmpfs. Uses journal/bugs/scripts/salvage/harness.py. --control: only the three first holders' disks are small."""

import atexit
import os
import shutil
import subprocess
import time

from harness import CONTROL, Cluster, say, verdict

c, NODES = Cluster(7, ["--retry-window", "2s"]), range(7)
for n in NODES:
    os.makedirs(c.data(n))
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=800m,mode=700", "disk", c.data(n)],
        check=True,
    )
    atexit.register(subprocess.run, ["umount", "-l", c.data(n)])
c.up().must("load", 1_000_000, "PNY")
time.sleep(12)
for n in c.nodes_of("") if CONTROL else NODES:
    size = max(45 << 20, shutil.disk_usage(c.data(n)).used + (14 << 20))
    subprocess.run(["mount", "-o", f"remount,size={size}", c.data(n)], check=True)
counts = []
for _ in range(5):
    time.sleep(30)
    lines = [line for n in NODES for line in c.log(n).splitlines()]
    counts.append(sum("add a learner" in it and "short of disk" in it for it in lines))
    dead = [n for n in NODES if c.procs[n].poll() is not None]
    say(
        counts[-1],
        "copies,",
        sum("hand the lead" in it for it in lines),
        "changes of leader; stopped:",
        dead,
    )
print(c.cli("status")[1])
verdict(
    counts[-1] - counts[-3] > 7,
    f"the shard was copied {counts[-1]} times in 150 s, {counts[-1] - counts[-3]} of them in the last 60",
)
