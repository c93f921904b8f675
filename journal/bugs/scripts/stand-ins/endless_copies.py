"""Six nodes in three zones have four shards. Another program fills one disk, and takes what the node frees, but for 2 MB, for 6 s.
--control frees the disk after 4 s. Usage: SCRIPT PENNYRAIL [--control].
It needs root."""

import atexit
import os
import subprocess
import sys
import time
from pathlib import Path

os.environ["PENNYRAIL"] = sys.argv[1]
from harness import CONTROL, Cluster, need, say, until, verdict  # noqa: E402


class Zoned(Cluster):
    def where(self, n):
        return super().where(n) + ["--zone", f"z{n % 3}"]

    def data(self, n):
        return f"{self.dir}/disk/data" if n == 2 else super().data(n)


c = Zoned(6, ["--retry-window", "1s"])
(disk := Path(c.dir, "disk")).mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
c.up()
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
need(c.cli("load", "400000", "PNY", "--balance", "1000")[0] == 0, "no accounts")
for prefix in "", "0", "1":
    c.split(prefix)
time.sleep(15)
before, began = len(c.log(2)), time.time()
while (age := time.time() - began) < 40:
    room = os.statvfs(disk)
    if CONTROL and age > 4:
        for filler in disk.glob("filler*"):
            filler.unlink()
    elif age < 6 and (free := room.f_bavail * room.f_frsize) > 3_000_000:
        subprocess.run(
            ["fallocate", "-l", str(free - 2_000_000), disk / f"filler{age}"]
        )
    if c.ended():
        say(f"the node has ended, {age:.0f} s after its disk filled:", c.log(2)[-330:])
        break
    time.sleep(0.5)
copies = c.log(2)[before:].count("a replica begins here")
say(
    "/readyz:",
    c.api(0, "GET", "/readyz")[0],
    "ended:",
    c.ended(),
    {p: it["replicas"] for p, it in c.shards().items()},
)
verdict(
    copies > 25 or copies and c.ended(),
    f"{copies} copies were begun on that disk in 40 s",
)
