"""The archive is away, and all three nodes are paused for 3 s. Every clock is right. Then a payment, a hold and a read are tried for 20 s.
Usage: SCRIPT BINARY [--control], with journal/bugs/scripts/stand-ins on PYTHONPATH. The control leaves the pause out."""

import os
import sys

os.environ["PENNYRAIL"] = sys.argv[1]
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, say, until, verdict
from rig import Rig

c = Rig(3).up()
a, b, d = (c.open(n, 100) for n in (1, 2, 3))
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
c.delay(-1)
time.sleep(int(os.environ.get("BEFORE", 2)))
paused = [] if CONTROL else list(c.procs.values())
[it.send_signal(signal.SIGSTOP) for it in paused]
time.sleep(3)
[it.send_signal(signal.SIGCONT) for it in paused]
woke = time.time()


def wait_for(name, call):
    refusal = None
    while (answer := call())[0] not in (200, 201) and time.time() < woke + 20:
        refusal = answer[1].get("detail")
        time.sleep(0.2)
    say(f"{name}: {answer[0]} after {time.time() - woke:.1f} s; before that: {refusal}")
    return time.time() - woke


calls = {
    "payment": lambda: c.pay(0, a, b, 1),
    "hold": lambda: c.hold(0, d, 1, 15),
    "read": lambda: c.api(0, "GET", f"/v1/accounts/{b}"),
}
longest = max(ThreadPoolExecutor(3).map(wait_for, calls, calls.values()))
verdict(
    longest > 5, f"the longest wait was {longest:.1f} s; status finds {c.findings(0)}"
)
