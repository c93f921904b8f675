"""PROGRAM [--control]. Harness: journal/bugs/scripts/lease (root, cc).
A hold of 10 minutes is open. After a power cut the nodes start with right clocks, and the store is still away.
Every clock, the store's too, steps an hour ahead while all nodes run. Later one node's process restarts. Then the store is back.
--control leaves out that restart."""

import os
import sys

os.environ["PENNYRAIL"] = sys.argv[1]
from harness import CONTROL, Machines, key, time, until, verdict

c = Machines(3).up()
rider, other = c.open(1001, 100), c.open(1002)
time.sleep(3)
asked = time.time()
c.hold(0, rider, 100, 600), time.sleep(3)
c.kill(), c.reboot(range(3)), c.lose_archive(), c.start(), time.sleep(6)
c.set_store(3600), c.shift(range(3), 3600), time.sleep(4)
if not CONTROL:
    c.kill(1), c.start(1)
time.sleep(3), c.find_archive()
answers = []
paid = until(
    lambda: (
        answers.append(c.pay(0, rider, other, 100, key(3600))) or answers[-1][0] == 201
    ),
    18,
)
verdict(
    paid,
    f"{time.time() - asked:.0f} s after the call for a hold of 600 s its money is {'spent by another payment' if paid else 'still held'}; another payer gets {c.pay(0, c.reserve, other, 1, key(3600))[0]}",
)
