"""store_first.py PROGRAM [--control] [--restart] [--one]. Harness: journal/bugs/scripts/lease (root, cc).
A hold of 10 minutes is open. The store's clock steps an hour ahead. The machines reboot one at a time, with their clocks as they were.
Two nodes run at every moment. Then the nodes' clocks are stepped too, while all three nodes run.
--control: the store steps after the reboots. --restart: restarts for reboots, which is enough in format 4 (FOUNDER=...)."""

import os
import sys

os.environ["PENNYRAIL"] = sys.argv[1]
from harness import CONTROL, Machines, key, say, time, until, verdict

c = Machines(3).up()
rider, other = c.open(1001, 100), c.open(1002)
time.sleep(3)
asked = time.time()
c.hold(0, rider, 100, 600), time.sleep(2)
if not CONTROL:
    c.set_store(3600)
time.sleep(33)  # Each node looks at the fence.
for n in range(3):
    c.kill(n)
    if "--restart" not in sys.argv:
        c.reboot([n])
    c.start(n), time.sleep(3)
    until(lambda: c.api(n, "GET", "/readyz")[0] == 200, 40, "a node is not ready")
c.set_store(3600), time.sleep(3)
say(
    "before any node's clock has moved:",
    c.account(2, rider)["available"],
    "available; a payment gets",
    c.pay(2, c.reserve, other, 1)[0],
    "; leader",
    c.root()[0],
)
c.shift(range(3), 3600)
paid = until(lambda: c.pay(0, rider, other, 100, key(3600))[0] == 201, 15)
verdict(
    paid,
    f"{time.time() - asked:.0f} s after the call for a hold of 600 s its money is {'spent by another payment' if paid else 'still held'}",
)
