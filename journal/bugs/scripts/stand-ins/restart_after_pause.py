"""Every clock is right. The store hangs, and all nodes are paused for 6 s. After 12 s more they are restarted.
Usage: SCRIPT BINARY [--control], with journal/bugs/scripts/stand-ins on PYTHONPATH. The control leaves the pause out."""

import os
import sys

os.environ["PENNYRAIL"] = sys.argv[1]
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, say, until, verdict
from rig import Rig


def pause():
    paused = [] if CONTROL else list(c.procs.values())
    [it.send_signal(signal.SIGSTOP) for it in paused]
    time.sleep(6)
    [it.send_signal(signal.SIGCONT) for it in paused]


def restart():
    [c.kill(n) for n in range(3)]
    time.sleep(1)
    [c.start(n) for n in range(3)]


def wait_for(name, call):
    while (answer := call())[0] not in (200, 201) and time.time() < began + 70:
        time.sleep(0.2)
    say(f"{name}: {answer[0]} after {time.time() - began:.1f} s")
    return time.time() - began


c = Rig(3).up()
a, b = (c.open(n, 100) for n in (1, 2))
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
time.sleep(3)
c.delay(400), time.sleep(1)
pause(), time.sleep(12), restart()
began = time.time()
calls = {
    "payment": lambda: c.pay(0, a, b, 1),
    "read": lambda: c.api(0, "GET", f"/v1/accounts/{b}"),
}
longest = max(ThreadPoolExecutor(2).map(wait_for, calls, calls.values()))
verdict(
    longest > 5,
    f"the longest wait was {longest:.1f} s; status finds {c.findings(0)}; exits {[it.poll() for it in c.procs.values()]}",
)
