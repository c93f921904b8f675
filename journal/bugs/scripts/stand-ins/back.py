"""Format 4. During an outage of the archive, the leader is stopped and goes back to OLD (158f405f). --control restarts it as it is."""

import os
import time
from harness import CONTROL, key, say, until, verdict
from rig import Rig

c = Rig(3)
c.bins = {0: os.environ["OLD"]}
c.up()
a, b = c.open(1, 1000), c.open(2)
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
c.bins = {}
c.kill(0)
c.start(0)
time.sleep(4)
lead = c.leader_of("")
door, id = (lead + 1) % 3, key()
c.delay(-1)
c.kill(lead)
time.sleep(1)
c.bins = {} if CONTROL else {lead: os.environ["OLD"]}
c.start(lead)
served = until(lambda: c.pay(door, a, b, 1, id)[0] in (200, 201), 30)
say(c.findings(door))
c.delay(0)
say("with the archive:", until(lambda: c.pay(door, a, b, 1, id)[0] in (200, 201), 15))
verdict(
    not served,
    f"with every node up and no archive, it serves within 30 s: {bool(served)}",
)
