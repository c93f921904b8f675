"""Times failovers as a client sees them. REPLICAS, FAULT (pause, kill, disk), DELAY (seconds for each request to the archive), ROUNDS."""

import os
import signal
import time

from harness import BIN, CONTROL, key, until, verdict
from rig import LAG, Rig
import re

E = os.environ.get
N, FAULT, DELAY = (
    int(E("REPLICAS", 3)),
    E("FAULT", "pause"),
    0 if CONTROL else float(E("DELAY", 0.25)),
)
c = Rig(N).up("--replicas", str(N))
a, b = c.open(1, 10**9), c.open(2)
out = []


def term():
    return max(
        int(t)
        for n in range(N)
        for t in re.findall(r'event="leads".*?term=(\d+)', c.log(n)) + [0]
    )


for _ in range(int(E("ROUNDS", 8))):
    until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
    c.delay(DELAY)
    time.sleep(2.5)
    lead = c.leader_of("")
    door = (lead + 1) % N
    c.pay(door, a, b, 1)
    before = term()
    LAG[0] = 0
    {
        "pause": lambda: c.procs[lead].send_signal(signal.SIGSTOP),
        "kill": lambda: c.kill(lead),
        "disk": lambda: c.disk(lead, -1),
    }[FAULT]()
    time.sleep(0.005)
    t, k = time.time(), key()
    while c.pay(door, a, b, 1, k)[0] not in (200, 201) and time.time() < t + 20:
        time.sleep(0.01)
    out.append((round(time.time() - t, 2), term() - before, round(LAG[0] * 1000)))
    {
        "pause": lambda: c.procs[lead].send_signal(signal.SIGCONT),
        "kill": lambda: c.start(lead),
        "disk": lambda: c.disk(lead, 0),
    }[FAULT]()
verdict(
    any(it[0] > 1 for it in out),
    f"{BIN} {N} replicas, {FAULT}, archive {DELAY} s: (wait s, terms, scheduler's lag ms) {out}",
)
