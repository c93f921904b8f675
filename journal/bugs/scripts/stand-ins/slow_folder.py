"""Three nodes share a folder as their archive, in which a sync takes SYNC_MS, as on NFS. Each of many shards gets a few payments a second.
One node is killed. Usage: SCRIPT BINARY [--control], with journal/bugs/scripts/stand-ins on PYTHONPATH. The control has 4 shards, and the same load."""

import os
import sys

os.environ["PENNYRAIL"] = sys.argv[1]
import subprocess
import threading
import time

from harness import CONTROL, Cluster, accounts_under, key, say, until, verdict

SYNC_MS, DEPTH = int(os.environ.get("SYNC_MS", 10)), int(os.environ.get("DEPTH", 6))
SHIM = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#include <sys/syscall.h>
int fsync(int fd) {
    char link[40], path[400] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 399) > 0 && strstr(path, "/archive")) usleep(SYNC_MS * 1000);
    return syscall(SYS_fsync, fd);
}
"""
c = Cluster(3)
subprocess.run(
    [
        "cc",
        "-shared",
        "-fPIC",
        f"-DSYNC_MS={SYNC_MS}",
        "-xc",
        "-",
        "-o",
        c.dir + "/shim.so",
    ],
    input=SHIM.encode(),
    check=True,
)
c.env = lambda _: {**os.environ, "LD_PRELOAD": c.dir + "/shim.so"}
c.up()
payers = [
    c.open(next(accounts_under(f"{n:0{DEPTH}b}")), 10**6) for n in range(2**DEPTH)
]
for n in range(1, 4 if CONTROL else 2**DEPTH):
    c.split(f"{n:b}"[1:])
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
waits, end = [], time.time() + 20


def pay(payer, payee):
    while time.time() < end:
        began, id = time.time(), key()
        until(
            lambda: c.pay(payer % 2, payer, payee, 1, id, wait="committed")[0] == 201,
            20,
        )
        waits.append((began, time.time() - began))
        time.sleep(0.1)


threads = [
    threading.Thread(target=pay, args=pair) for pair in zip(payers, payers[::-1])
]
[it.start() for it in threads]
time.sleep(6)
killed = time.time()
c.kill(2)
[it.join() for it in threads]
for name, since, before in [
    ("before the kill", -4, -1),
    ("around it", -1, 2),
    ("from 2 s after it", 2, 99),
]:
    some = sorted(
        wait for began, wait in waits if since <= began - killed < before
    ) or [0]
    say(
        f"{name}: {len(some)} payments, median {some[len(some) // 2]:.3f} s, longest {some[-1]:.3f} s"
    )
late = [wait for began, wait in waits if wait > 1 and began + wait > killed]
verdict(late, f"{len(late)} payments took over 1 s")
