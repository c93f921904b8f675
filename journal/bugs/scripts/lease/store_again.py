"""store_again.py PROGRAM [--control]. Harness: journal/bugs/scripts/lease (root, cc).
One follower's wall clock and the store's are 10 s behind. All nodes restart, after 15 s, with no reboot. The store's clock is right for 3 s, and then
behind again. The two other nodes' clocks, and every uptime, are right throughout. --control leaves out the restart. --store-only leaves out the node's error."""

import os
import sys

os.environ["PENNYRAIL"] = sys.argv[1]
from harness import CONTROL, Machines, key, seconds_of, time, verdict

c = Machines(3).up()
rider, shop = c.open(1001, 100), c.open(1002)
time.sleep(2)
if "--store-only" not in sys.argv:
    c.shift([(c.root()[0] + 1) % 3], -10)
c.set_store(-10), time.sleep(12)
if not CONTROL:
    c.kill(), time.sleep(15), c.start()
time.sleep(3), c.set_store(0), time.sleep(3), c.set_store(-10), time.sleep(2)
errors = []
for _ in range(12):
    asked = time.time()
    if c.pay(0, rider, shop, 1, key(-5))[0] == 201:
        errors.append(
            round(
                seconds_of(
                    c.api(0, "GET", f"/v1/accounts/{rider}/entries")[1]["entries"][0][
                        "time"
                    ]
                )
                - asked,
                1,
            )
        )
    time.sleep(1)
verdict(
    any(abs(it) > 3 for it in errors), f"entries are dated {errors} s from their calls"
)
