"""The fence's place is deleted for good, and made anew with a true --old-place-gone. Every node runs and can reach the new place.
A restore with a false --stopped follows 3 s later. The control waits 35 s, for the nodes' next look."""

import shutil
import time
from harness import CONTROL, Cluster, DIR, key, until, verdict

F = DIR + "/fence"
a = Cluster(3, ["--fence", F]).up("--fence", F)
a.open(1, 100), a.open(2), a.open(3)
name = a.backup()
shutil.rmtree(F)
a.must("fence", "--move-to", DIR + "/fence-2", "--old-place-gone")
time.sleep(35 if CONTROL else 3)
b = Cluster(3)
code, text = b.init(
    "--restore",
    name,
    "--from",
    a.archive,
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
until(lambda: b.cli("audit")[0] == 0, 20)
got = [
    c.api(
        "POST",
        "/v1/transfers",
        {"from": "1", "to": to, "amount": 100},
        {"Idempotency-Key": key()},
    )[0]
    for c, to in ((a, "2"), (b, "3"))
]
verdict(got == [201, 201], f"both clusters spend the same 100: {got}")
