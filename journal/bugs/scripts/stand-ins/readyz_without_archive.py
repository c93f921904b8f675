"""The archive is away. An operator waits for /readyz, as the guides say, and then stops one node. Every shard that it holds stops.
Usage: SCRIPT BINARY [--control], with journal/bugs/scripts/stand-ins on PYTHONPATH. The control leaves the archive up."""

import os
import sys

os.environ["PENNYRAIL"] = sys.argv[1]
import time

from harness import CONTROL, say, until, verdict
from rig import Rig

c = Rig(3).up()
payer = c.open(1, 10**9)
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
c.delay(0 if CONTROL else -1)
time.sleep(10)
say("/healthz:", c.api(0, "GET", "/healthz"))
ready = [c.api(n, "GET", "/readyz")[0] for n in range(3)]
if 200 not in ready:
    verdict(CONTROL, f"/readyz gave {ready}")
leader = c.leader_of("")
follower = c.procs.pop((leader + 1) % 3)
follower.terminate()
follower.wait()
paid = c.payments(leader, payer, 12)
verdict(
    paid == 0,
    f"/readyz gave {ready}; {paid} payments were confirmed in the 12 s after one follower's SIGTERM",
)
