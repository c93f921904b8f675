"""`pennyrail changes --cursor-file cursor >> events.jsonl` loses power while it reads a backlog, and is run again, as the guide says.
The consumer's disk is a real file system (FS=ext4 or xfs, default options) on a loop device of the script's own, so this needs root.
The power cut is the kernel's shutdown of that file system with no flush of its log, as in xfstests. --control only kills the command.

The bug needs the zeros to begin just where an event ends. With lines of any length, that is so in about 1 of 250 cuts that leave zeros.
So the payments here make lines of exactly 256 bytes, which end on the disk's blocks. --shifted moves them by a few bytes."""

import atexit
import fcntl
import json
import os
import random
import re
import struct
import subprocess
import sys
import time

from harness import BIN, CONTROL, DIR, ENV, Cluster, key, need, run, say, spawn, verdict

FS, ROUNDS = os.environ.get("FS", "ext4"), int(os.environ.get("ROUNDS", 450))
PREFIXES = [""]
c = Cluster(1).up("--replicas", "1")
(
    c.must("load", 4000, "PNY", "--first", 10**13, "--balance", 500000),
    c.must("load", 4000, "PNY", "--first", 10**13 + 4000, "--balance", 5000000),
)


def earlier():
    with open(DIR + "/events.jsonl", "a") as out:
        subprocess.run(
            [BIN, "changes", "--node", c.addr(0), "--cursor-file", DIR + "/cursor"],
            stdout=out,
            stderr=subprocess.DEVNULL,
            env=ENV,
            check=True,
        )
    return open(DIR + "/events.jsonl", "rb").read()


earlier(), c.pay(10**13, 10**13 + 4000, 1)
need(
    [len(it) for it in earlier().splitlines(True)[-2:]] == [256, 256],
    earlier().splitlines(True)[-2:],
)
while len(earlier()) % 256 != (9 if "--shifted" in sys.argv else 1):
    c.pay(
        "reserve:PNY",
        c.open(random.randrange(10**4, 10 ** random.randint(5, 9))),
        1,
        reference="x" * random.randint(1, 64),
    )
for _ in range(5):
    for first in range(10**13, 10**13 + 4000, 1000):
        got = c.final(
            "POST",
            "/v1/transfers/batch",
            {
                "transfers": [
                    {"id": key(), "from": str(a), "to": str(a + 4000), "amount": 1}
                    for a in range(first, first + 1000)
                ]
            },
        )
        need(got[0] == 200, got)
truth = {
    json.loads(line)["id"] for line in c.must("changes").splitlines() if line[0] == "{"
}
image, disk = DIR + "/consumer.img", DIR + "/consumer"
os.mkdir(disk)


def sh(*a):
    return need(run(a)[0] == 0, a)


(
    sh("truncate", "-s", "600M", image),
    sh("mkfs." + FS, "-q", image),
    sh("mount", "-o", "loop", image, disk),
)
atexit.register(lambda: run(["umount", "-l", disk]))


def consume():
    with open(disk + "/events.jsonl", "a") as out:
        return [
            subprocess.Popen(
                [
                    BIN,
                    "changes",
                    "--node",
                    c.addr(0),
                    "--prefix",
                    p,
                    "--cursor-file",
                    f"{disk}/cursor{p}",
                ],
                stdout=out,
                stderr=subprocess.PIPE,
                env=ENV,
            )
            for p in PREFIXES
        ]


t = time.time()
[p.wait() for p in consume()]
span = time.time() - t
say(len(truth), "events in", span)
shown = zeros = 0
for round in range(ROUNDS):
    [os.remove(f"{disk}/{f}") for f in os.listdir(disk) if f != "lost+found"]
    sh(
        "cp", DIR + "/events.jsonl", DIR + "/cursor", disk
    )  # What earlier runs have left.
    sh("sync", "-f", disk)
    sh(
        "losetup", "--direct-io=on", run(["findmnt", "-no", "SOURCE", "-M", disk])[1]
    )  # So that writes take a disk's time.
    # Some other program on that machine, such as a database, syncs a file of its own.
    other = spawn(
        [
            sys.executable,
            "-c",
            "import os,sys\nf=os.open(sys.argv[1],os.O_WRONLY|os.O_CREAT)\nwhile 1: os.write(f,b'x'); os.fsync(f)",
            disk + "/other",
        ],
        os.devnull,
    )
    time.sleep(0.05)
    ps = consume() + [other]
    time.sleep(random.uniform(0.1, 1) * span)
    if not CONTROL:
        need(os.path.ismount(disk), "not mounted")
        fd = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
        os.close(fd)
    [(p.kill(), p.wait()) for p in ps]
    sh("umount", disk), sh("mount", "-o", "loop", image, disk)
    before = (
        open(disk + "/events.jsonl", "rb").read()
        if os.path.exists(disk + "/events.jsonl")
        else b""
    )
    zeros += b"\0" in before
    if before.count(b"\0") > 4096:
        say(
            "zeros begin at byte",
            before.index(b"\0") % 4096,
            "of a block;",
            before.count(b"\0"),
            "of them",
        )
    errors = [e for p in consume() if (e := p.communicate()[1]) and p.returncode]
    seen, bad = set(), []
    for line in open(disk + "/events.jsonl", "rb"):
        try:
            seen.add(json.loads(line.decode())["id"])
        except ValueError:
            bad.append(re.sub(b"\0+", lambda m: b"<%d zeros>" % len(m[0]), line))
    if bad or errors or truth - seen:
        shown += 1
        say(
            f"round {round}: {len(truth - seen)} events missing, errors {errors}, {len(bad)} lines that are no JSON: {bad[:1]}"
        )
        break
verdict(
    shown,
    f"{shown} of {round + 1} cuts left a bad file after the rerun ({zeros} had zeros before it)",
)
