"""All nodes are paused for 3 s. Afterwards a hold of 15 s is opened, and its account is moved by splits and merges.
Usage: SCRIPT BINARY [--control]. The control has no handoffs."""

import os
import sys

os.environ["PENNYRAIL"] = sys.argv[1]
import signal
import time

from harness import CONTROL, need, until, verdict
from rig import Rig

c = Rig(3).up()
c.open(2, 100)
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
for seconds, number in [(2, signal.SIGSTOP), (3, signal.SIGCONT)]:
    time.sleep(seconds)
    [it.send_signal(number) for it in c.procs.values()]
time.sleep(1)
began = time.time()
need(c.hold(0, 2, 100, 15)[0] == 201, "no hold")
while (
    c.api(0, "GET", "/v1/accounts/2")[1].get("available") != 100
    and time.time() < began + 32
):
    if not CONTROL:
        (c.split if "" in c.shards() else c.merge)("")
    time.sleep(0.3)
late = time.time() - began - 15
verdict(late > 5, f"the hold was {late:.1f} s late")
