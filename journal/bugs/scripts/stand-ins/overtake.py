"""One node of three is down. The store takes 0.6 s to store an object, 30 ms for anything else, and never fails.
The leader is restarted while a payment's log mark is on its way. --control restarts it while none is.
--late-follower has no node down: one follower's syncs take 50 ms, and the leader is killed.
Usage: SCRIPT PENNYRAIL [--control]."""

import os
import sys
import threading
import time

os.environ["PENNYRAIL"] = sys.argv[1]
from flaky import put_before  # noqa: E402
from harness import CONTROL, need, say, until, verdict  # noqa: E402
from rig import Rig  # noqa: E402

LATE, WRITE = "--late-follower" in sys.argv, float(os.environ.get("WRITE", 0.6))
c = put_before(Rig(3)).up()
a, b = c.open(1, 10**9), c.open(2)
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 60, "not ready")
lead = c.leader_of("")
door, third = (lead + 1) % 3, (lead + 2) % 3
marks, is_writing = {}, threading.Event()


def slowly(method, path):
    if method == "PUT" and "marks/logs" in path and path not in marks:
        marks[path] = time.time()
        is_writing.set()
    time.sleep(WRITE if method == "PUT" else 0.03)


c.rule = slowly
c.disk(third, 50) if LATE else c.kill(third)
need(c.payments(door, a, 4), "it does not serve beside the slow store")
if CONTROL:
    until(
        lambda: time.time() > max(marks.values()) + WRITE + 0.2, 20, "marks never pause"
    )
else:
    is_writing.clear()
    threading.Thread(target=c.pay, args=(door, a, b, 1), daemon=True).start()
    is_writing.wait(2)
c.kill(lead)
if not LATE:
    c.start(lead)
before = len(marks)
paid = c.payments(door, a, int(os.environ.get("WATCH", 30)))
say(len(marks) - before, "log marks were stored meanwhile. Status:", c.findings(door))
c.rule = lambda *_: None
say("once the store is quick:", c.payments(door, a, 5), "payments")
verdict(
    not paid,
    f"a majority and a store that answers every request confirmed {paid} payments",
)
