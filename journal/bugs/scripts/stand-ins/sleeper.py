"""Bugs 610 and 612. A follower sleeps through the end of an outage of the archive, and so stays overruled, or provisional with
--provisional. After that the other follower is copied (folder and witness), 100 is paid, the leader dies and the copy is put back.
--control: the follower sleeps only after the outage. DELAY: the seconds of each request to the archive at the end; -1 is an outage."""

import glob
import os
import sys
import time

from harness import CONTROL, key, need, say, until, verdict
from rig import Rig

c = Rig(3, ["--drill"]).up()
a, b, d, rich = c.open(1, 100), c.open(2), c.open(3), c.open(4, 10**6)
time.sleep(2)
c.delay(-1)
if "--provisional" in sys.argv:
    c.kill()
    for witness in glob.glob(c.dir + "/witness*/*"):
        os.remove(witness)
    c.start()
    until(lambda: "awaits_archive" in c.findings(0), 20, "no doubt")
    time.sleep(2)
else:
    c.kill(2)
    c.payments(0, rich, 3)
    need(c.cli("trust", "--without-archive")[0] == 0, "no trust")
    c.start(2)
    need(c.payments(0, rich, 3), "no service")
sleeper = (c.leader_of("") + 1) % 3
if not CONTROL:
    c.cut(sleeper)
c.delay(0)
need(c.payments((sleeper + 1) % 3, rich, 8), "no service")
c.cut(sleeper)
lead = c.leader_of("", (sleeper + 1) % 3)
reverted = 3 - lead - sleeper
copy = c.copy(reverted)
need(c.pay(lead, a, b, 100)[0] == 201, "no first payment")
c.kill(lead, reverted)
c.put_back(reverted, copy)
c.delay(os.environ.get("DELAY", "0.03"))
c.start(reverted)
c.faults(sleeper)
again = key()
second = until(lambda: c.pay(sleeper, a, d, 100, again)[0] in (200, 201), 12)
say("without the leader:", c.findings(sleeper))
c.delay(0)
c.start(lead)
serves = c.payments(sleeper, rich, 12)
verdict(
    second or not serves,
    "spent twice"
    if second
    else "the shard serves"
    if serves
    else "the shard has stopped for good",
)
