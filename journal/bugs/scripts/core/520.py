"""PENNYRAIL=/path/to/pennyrail python3 520.py [--control]. Exits 1 if the bug shows. --control kills only one node."""

import time

from harness import CONTROL, Cluster, verdict


c = Cluster(3).up()
c.kill(*([1] if CONTROL else [1, 2]))
time.sleep(2)
code, text = c.cli("policy")
verdict(
    code != 0,
    f"GET /v1/policy gives {c.api(0, 'GET', '/v1/policy')[0]}, and `pennyrail policy` exits with {code}: {text[:80]!r}",
)
