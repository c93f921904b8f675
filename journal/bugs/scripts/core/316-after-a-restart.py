# ruff: noqa: E401, E701, E702, E731
"""PENNYRAIL=/path/to/pennyrail python3 316-after-a-restart.py [both|one|none] [--control]. Exits 1 if the bug shows.
Three nodes of five are down. Both of the others (or one, or none) restart with RIGHT clocks, and serve for 20 s.
Then one clock steps a day back and the other a day ahead. --control leaves the first right."""

import sys
import time

from harness import CONTROL, Cluster, key, need, seconds_of, until, verdict


c = Cluster(5).up()
rider, shop = c.open(1001, 1000), c.open(1002)
time.sleep(4)
up = c.root()[1][:2]
c.kill(*[n for n in c.procs if n not in up])
time.sleep(1)
if restarted := [] if "none" in sys.argv else up[:1] if "one" in sys.argv else up:
    c.kill(*restarted)
    time.sleep(1)
    c.start(*restarted)
for _ in range(20):
    need(c.outcome(10, up[0], rider, shop, 1)[0] == 201, "no payment")
    time.sleep(1)
if not CONTROL:
    c.faults(up[1], skew_ms=-86400_000)
c.faults(up[0], skew_ms=86400_000)
time.sleep(3)
status = c.pay(up[0], rider, shop, 1, key(3600))[0]
[c.faults(n) for n in up]
time.sleep(2)
ahead = (
    seconds_of(
        until(
            lambda: c.api(up[0], "GET", "/v1/accounts/1001/entries")[1].get("entries"),
            20,
            "no statement",
        )[0]["time"]
    )
    - time.time()
)
verdict(
    ahead > 2,
    f"a key from an hour ahead got {status}, and the latest entry is dated {ahead:+.0f} s from now",
)
