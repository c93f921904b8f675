"""The store stops answering, and a follower is rebooted. All three nodes are then up. With --control the store gives 503 instead.
With --old the store gives 503, and the node comes back on a folder from before a split (with --control, from after it).
Usage: SCRIPT PENNYRAIL [--old] [--control]."""

import os
import sys
import time
from pathlib import Path

os.environ["PENNYRAIL"] = sys.argv[1]
from harness import CONTROL, accounts_under, until, verdict  # noqa: E402
from rig import Rig  # noqa: E402

OLD = "--old" in sys.argv
c = Rig(3).up()
a = c.open(next(accounts_under("1")), 10**9)
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 60, "not ready")
lead = c.leader_of("")
follower = (lead + 1) % 3
if OLD:
    copy = c.copy(follower)
    c.split("")
c.payments(0, a, 3)
if OLD and CONTROL:
    copy = c.copy(follower)
c.delay(-1 if CONTROL or OLD else 2000)
c.kill(follower)
if OLD:
    for file in c.files(follower):
        file.unlink()
    for file, contents in copy.items():
        file.write_bytes(contents)
for file in Path(c.witness(follower)).rglob("*"):
    if file.is_file():
        file.unlink()
c.start(follower)
began = time.time()
paid = until(lambda: c.pay(lead, a, c.reserve, 1)[0] == 201, 15)
took = time.time() - began
verdict(
    took > 5, f"{'a' if paid else 'no'} payment after {took:.1f} s, {c.findings(lead)}"
)
