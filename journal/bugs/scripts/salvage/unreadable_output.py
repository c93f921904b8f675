"""`changes --rewind >> FILE` by a user who may append to FILE but not open it, as with systemd's StandardOutput=append: or sudo -u.
Needs root. --control: the file is readable.
--backlog: instead, a consumer was stopped in a backlog before the backup began (--control: it had caught up)."""

import json
import os
import shutil
import subprocess
import sys
import time

from harness import BIN, CONTROL, DIR, ENV, Cluster, children, need, say, verdict

BACKLOG, EVENTS, CURSOR = (
    "--backlog" in sys.argv,
    DIR + "/events.jsonl",
    DIR + "/cursor",
)
os.chmod(DIR, 0o777)
program = shutil.copy(BIN, DIR + "/pennyrail")
out = os.open(
    EVENTS,
    os.O_WRONLY | os.O_APPEND | os.O_CREAT,
    0o644 if CONTROL or BACKLOG else 0o600,
)


def start(cluster, *flags):
    command = [
        program,
        "changes",
        "--node",
        cluster.addr(0),
        "--cursor-file",
        CURSOR,
        *flags,
    ]
    children.append(
        subprocess.Popen(
            command, stdout=out, stderr=subprocess.PIPE, text=True, env=ENV, user=65534
        )
    )
    return children[-1]


def consume(cluster, *flags):
    child = start(cluster, *flags)
    text = child.communicate()[1].strip()
    say("changes", *flags, "exits with", child.returncode, text)
    return child.returncode


c = Cluster(3).up()
c.open(1, 10_000), c.open(2)
if BACKLOG:
    consume(c)
    before = open(CURSOR).read()
    c.must("load", 60_000, "PNY")
    if CONTROL:
        consume(c)
    else:
        child = start(c, "--follow")
        while open(CURSOR).read() == before:
            time.sleep(0.001)
        child.terminate(), child.wait()
    time.sleep(1)
    name = c.backup()
    c.kill()
    verdict(
        consume(Cluster(3).restore(name, c)),
        "a cursor and a file from before the backup are refused, and their events called withdrawn",
    )
name = c.backup()
for _ in range(20):
    c.pay(1, 2, 100)
need(consume(c) == 0, "no feed")
c.kill()
d = Cluster(3).restore(name, c)
need(consume(d) == 1, "no rewind was asked for")
codes = consume(d, "--rewind"), consume(d)
events = {it["id"]: it for it in map(json.loads, open(EVENTS))}.values()
closing, true = (
    sum(it.get("amount", 0) for it in events if it["account"] == "2"),
    d.account(2)["balance"],
)
verdict(
    codes == (0, 0) and closing != true,
    f"--rewind and the next run exit with {codes}; the file gives the shop {closing}, and it has {true}",
)
