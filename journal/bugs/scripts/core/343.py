"""PENNYRAIL=... python3 343.py [--control | --no-order]. Exits 1 if the bug shows, 0 if not, 2 if the set-up failed.
Five machines in three zones. One of zone b dies, and 5 s later five replicas are ordered. It held a replica; with --control it was idle."""

import sys
import time

from harness import CONTROL, Cluster, say, verdict

c = Cluster(5, list("abcab")).up()
rider, shop = c.open(1001, 100), c.open(1002)
[dead] = [n for n in (1, 4) if (n in c.root()[1]) != CONTROL]
c.kill(dead)
time.sleep(5)
say(
    f"n{dead} is listed as",
    [
        n["state"]
        for n in c.api(0, "GET", "/v1/nodes")[1]["nodes"]
        if n["name"] == f"n{dead}"
    ],
)
code, text = (
    (1, "not sent") if "--no-order" in sys.argv else c.cli("policy", "--replicas", "5")
)
say("policy --replicas 5:", code, text.splitlines()[-1])
time.sleep(25)
say("voters", c.root()[1])
c.kill(0, 3)
status = c.outcome(10, 2, rider, shop, 1)[0]
verdict(
    code == 0 and status != 201,
    f"the order exited with {code}; after the loss of zone a, a payment gets {status}",
)
