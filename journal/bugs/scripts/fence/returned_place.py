"""403's case, with a copy of the archive from before `--old-place-gone`. The control copies it afterwards."""

import os
import time
from harness import CONTROL, Cluster, DIR, key, need, run, say, until, verdict

F, G, copy = DIR + "/fence", DIR + "/fence-2", DIR + "/copy"
a = Cluster(3, ["--fence", F]).up("--fence", F, "--lease", "4s")
a.open(1, 100)
a.open(2)
a.open(3)
name = a.backup()


def cp():
    return until(lambda: run(["cp", "-aT", a.archive, copy])[0] == 0, 10, "no copy")


if not CONTROL:
    cp()
a.kill()
os.rename(F, F + ".away")
say(a.must("fence", "--move-to", G, "--old-place-gone"))
os.rename(F + ".away", F)
if CONTROL:
    cp()
a.start()
a.well()
time.sleep(4)
b = Cluster(3)
code, text = b.init(
    "--restore", name, "--from", copy, "--replace", a.id, "--nodes", "3"
)
need(code == 0, text)
say([line for line in text.splitlines() if "fenced" in line])
b.start()
until(lambda: b.cli("audit")[0] == 0, 20)
time.sleep(5)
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
