"""A follower is paused, 100 is paid, the other follower goes back (folder and witness), the leader is paused, and 100 is paid again.
The archive is fast for the first payment, so its mark is stored. Afterwards each request to it takes DELAY s (control: 0.02)."""

import os
import signal
import time

from harness import CONTROL, key, need, say, until, verdict
from rig import Rig

DELAY = 0.02 if CONTROL else float(os.environ.get("DELAY", 0.12))
c = Rig(3).up()
a, b, d = c.open(1, 100), c.open(2), c.open(3)
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
time.sleep(3)
lead = c.leader_of("")
rev, lag = (lead + 1) % 3, (lead + 2) % 3


def sig(n, s):
    return c.procs[n].send_signal(s)


copy = c.copy(rev)
c.open(4)
time.sleep(0.2)
sig(lag, signal.SIGSTOP)
time.sleep(0.02)
c.kill(lag)
marks = c.stored()["marks"]
first = c.pay(lead, a, b, 100)
need(first[0] == 201, first)
marks = c.stored()["marks"] - marks
sig(lead, signal.SIGSTOP)
c.kill(rev)
c.delay(DELAY)
c.put_back(rev, copy)
c.start(lag)
time.sleep(5)
c.start(rev)
k = key()
second = until(lambda: (r := c.pay(lag, a, d, 100, k))[0] in (200, 201, 422) and r, 12)
sig(lead, signal.SIGCONT)
time.sleep(5)
say(
    "after the leader woke:",
    [
        c.api(lag, "GET", f"/v1/accounts/{it}")[1].get("balance", "refused")
        for it in (b, d)
    ],
)
verdict(
    second and second[0] != 422,
    f"archive {DELAY} s; {marks} marks stored before the first answer; first {first[0]}, second {second}",
)
