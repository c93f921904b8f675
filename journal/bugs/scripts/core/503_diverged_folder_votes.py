"""PENNYRAIL=/path/to/pennyrail python3 503_diverged_folder_votes.py [--served] [--control]. Exits 1 if the bug shows.
All three nodes start on old copies by mistake. With --served the archive is away, and `trust --without-archive` lets them answer a few reads; they pay nothing.
With no `trust`: --young, the copies are seconds old and answer three reads by themselves; --waiting, they only wait for the archive, with holds open; --restarted, they wait, and restart once.
All are stopped, and two get their latest folders back. The third keeps its old copy; --control wipes it instead. The leader then changes."""

import os
import shutil
import subprocess
import sys
import time

from harness import CONTROL, Cluster, need, say, until, verdict


SERVED = "--served" in sys.argv
c = Cluster(3)
where = c.where
c.where = lambda n: [*where(n), "--fence", c.dir + "/fence"]
c.up()
rider, shop = c.open(1001, 1000), c.open(1002)
time.sleep(2)
if "--waiting" in sys.argv:
    [c.hold(0, c.open(2000 + i, 5), 5, 17 + i) for i in range(4)]


def findings(n=0):
    return [f["code"] for f in c.api(n, "GET", "/v1/status")[1].get("findings", [])]


c.kill()
[subprocess.run(["cp", "-a", c.data(n), c.data(n) + ".old"]) for n in range(3)]
c.start()
for _ in range(14):
    need(c.outcome(10, 0, rider, shop, 10)[0] == 201, "no payment")
    time.sleep(0 if "--young" in sys.argv else 1)
c.kill()
for n in range(3):
    shutil.rmtree(c.witness(n))
    os.mkdir(c.witness(n))
    os.rename(c.data(n), c.data(n) + ".latest")
    os.rename(c.data(n) + ".old", c.data(n))
if "--young" in sys.argv:
    c.start()
    [
        until(lambda: c.account(0, rider), 20, "the copies do not serve")
        for _ in range(3)
    ]
    c.kill()
elif "--waiting" in sys.argv or "--restarted" in sys.argv:
    os.rename(c.archive, c.archive + ".away")
    for _ in range(1 + ("--restarted" in sys.argv)):
        c.start()
        until(lambda: "awaits_archive" in findings(), 30, "no wait for the archive")
        need(not c.account(0, rider), "the copies serve")
        c.kill()
    os.rename(c.archive + ".away", c.archive)
elif SERVED:
    os.rename(c.archive, c.archive + ".away")
    c.start()
    until(lambda: "awaits_archive" in findings(), 30, "no wait for the archive")
    c.cli("trust", "--without-archive")
    [
        until(lambda: c.account(0, rider), 20, "the copies do not serve")
        for _ in range(3)
    ]
    c.kill()
    os.rename(c.archive + ".away", c.archive)
else:
    c.start()
    until(lambda: "shard_outdated" in findings(), 30, "not outdated")
    c.kill()
for n in 0, 1:
    shutil.rmtree(c.data(n))
    os.rename(c.data(n) + ".latest", c.data(n))
if CONTROL:
    shutil.rmtree(c.data(2))
c.start()
need(
    until(lambda: c.account(0, rider), 20)
    or CONTROL
    and c.cli("trust", "--lost", "n2"),
    f"the latest folders do not serve: {findings()}",
)
for _ in range(14):
    need(c.outcome(20, 0, rider, shop, 10)[0] == 201, "no payment")
    time.sleep(1)
say(
    "balance",
    c.account(0, rider)["balance"],
    "/readyz",
    c.api(0, "GET", "/readyz")[0],
    findings(),
    "n2 runs:",
    c.procs[2].poll() is None,
)
for _ in range(10):
    gone = c.root()[0]
    other = (gone + 1) % 2
    c.kill(other)
    c.account(gone, rider)
    c.kill(gone)
    c.start(other)
    time.sleep(2)  # The other misses an entry, so n2 is elected.
    account = c.account(other, rider)
    leader = c.root(other)[0]
    if leader == 2:
        break
    c.start(gone)
    time.sleep(1.5)
need(
    leader == 2,
    f"n2 never led: {findings(other)} " + open(c.dir + "/n2.log").read()[-300:],
)
spent = c.pay(other, rider, shop, 721)[0]
verdict(
    (account or {}).get("balance") != 720,
    f"with n2 leading, the balance of 720 reads {account and account['balance']}, a payment of 721 gets {spent}, and status finds {findings(other)}",
)
