"""One follower's syncs take SYNC ms (control: none), and each request to the archive DELAY s. RATE transfers a second are offered."""

import collections
import os
import subprocess
import threading
import time

from harness import BIN, CONTROL, key, until, verdict
from rig import LAG, Rig

E = os.environ.get
SYNC, DELAY, T, RATE = (
    0 if CONTROL else int(E("SYNC", 120)),
    float(E("DELAY", 1)),
    int(E("T", 90)),
    int(E("RATE", 2000)),
)
c = Rig(3, ["--archive-budget", E("BUDGET", "100000")]).up(
    *["--no-backups"][: "--no-backups" in subprocess.getoutput(BIN + " init --help")]
)
A = [c.open(it, 10**9) for it in range(1, 21)]
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
time.sleep(2)
lead = c.leader_of("")
c.delay(DELAY)
c.disk((lead + 1) % 3, SYNC)
before = c.stored()
LAG[0] = 0
codes, began, took = collections.Counter(), time.time(), []
stalls, why = [], set()


def backup():
    time.sleep(5)
    t = time.time()
    r = c.cli("backup")
    took.append((r[0] and r[1], round(time.time() - t, 1)))


threading.Thread(target=backup, daemon=True).start()
for i in range(T * 5):
    time.sleep(max(0, began + i / 5 - time.time()))
    if time.time() > began + T:
        break
    ts = [
        {"id": key(), "from": str(A[j % 20]), "to": str(A[j % 20 - 1]), "amount": 1}
        for j in range(RATE // 5)
    ]
    t = time.time()
    s, r = c.api(
        lead, "POST", "/v1/transfers/batch", {"wait": "committed", "transfers": ts}
    )
    if (w := time.time() - t) > 1:
        stalls.append((round(t - began), round(w, 1)))
        why.update(
            it["problem"]["detail"][:200]
            for it in r.get("outcomes", [])
            if "problem" in it
        )
    codes.update(
        [it.get("problem", {}).get("code", "paid") for it in r["outcomes"]]
        if s == 200
        else [r.get("code")] * len(ts)
    )
verdict(
    stalls or not took or took[0][0],
    f"{BIN} sync {SYNC} archive {DELAY}: {dict(codes)} of {T * RATE}; backup {took}; stalls (at, s) {stalls} {list(why)[:1]}; { ({k: v - before[k] for k, v in c.stored().items()}) }; lag {LAG[0]:.3f}",
)
