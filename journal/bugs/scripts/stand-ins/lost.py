"""The leader is killed, and the store loses ONE answer; every other request takes 10 ms. --control loses none."""

import time
from flaky import put_before
from harness import CONTROL, key, until, verdict
from rig import Rig

c = put_before(Rig(3)).up()
a, b = c.open(1, 10**9), c.open(2)
c.delay(0.01)


def pay_losing_one(door):
    fates = [] if CONTROL else ["lose"]
    c.rule = lambda method, path: fates.pop() if fates and method == "PUT" else None
    began, id = time.time(), key()
    until(lambda: c.pay(door, a, b, 1, id)[0] in (200, 201), 30)
    return round(time.time() - began, 2)


waits = []
for _ in range(2):
    until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 60, "not ready")
    time.sleep(3)
    lead = c.leader_of("")
    c.kill(lead)
    waits.append((pay_losing_one((lead + 1) % 3), pay_losing_one((lead + 1) % 3)))
    c.rule = lambda *_: None
    c.start(lead)
verdict(max(map(max, waits)) > 1, f"(failover, a later payment) took {waits} s")
