"""PROGRAM [--control]. Harness: journal/bugs/scripts/lease (root, cc).
store_again.py, but one of the two right nodes starts 2 s after the others. --control starts them together."""

import os
import sys

os.environ["PENNYRAIL"] = sys.argv[1]
from harness import CONTROL, Machines, key, seconds_of, time, verdict

c = Machines(3).up()
rider, shop = c.open(1001, 100), c.open(1002)
time.sleep(2)
first, wrong, late = ((c.root()[0] + n) % 3 for n in range(3))
c.shift([wrong], -10), c.set_store(-10), time.sleep(12)
(
    c.kill(),
    time.sleep(15),
    c.start(first, wrong),
    time.sleep(0 if CONTROL else 2),
    c.start(late),
)
time.sleep(3), c.set_store(0), time.sleep(3), c.set_store(-10), time.sleep(2)
errors = []
for _ in range(8):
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
