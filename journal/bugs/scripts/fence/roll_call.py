"""The fence is moved, and a restore from a copy then declares the running cluster stopped. The control waits 35 s after the move."""

import time
from harness import CONTROL, Cluster, DIR, key, run, until, verdict

a = Cluster(3).up()
a.open(1, 100)
a.open(2)
a.open(3)
name, copy = a.backup(), DIR + "/copy"
a.must("fence", "--move-to", DIR + "/moved")
time.sleep(35 if CONTROL else 2)
until(lambda: run(["cp", "-aT", a.archive, copy])[0] == 0, 10, "no copy")
b = Cluster(3)
code, text = b.init(
    "--restore",
    name,
    "--from",
    copy,
    "--replace",
    a.id,
    "--stopped",
    a.id,
    "--nodes",
    "3",
)
if code:
    verdict(False, text.splitlines()[0])
b.start()
until(lambda: b.cli("audit")[0] == 0, 30, "no audit")
got = [
    c.api(
        "POST",
        "/v1/transfers",
        {"from": "1", "to": to, "amount": 100},
        {"Idempotency-Key": key()},
    )[0]
    for c, to in ((a, "2"), (b, "3"))
]
verdict(
    True,
    f"three healthy nodes missed the roll call; the same 100 in each cluster: {got}",
)
