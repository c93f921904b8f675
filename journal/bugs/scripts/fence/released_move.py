"""One node is upgraded and goes back. The archive is then moved under the released program, by its guide, and all is well. Then comes the
rolling upgrade. The control leaves out the first trial."""

import shutil
import signal
import time
from harness import (
    BIN,
    CONTROL,
    Cluster,
    DIR,
    PREVIOUS,
    key,
    need,
    run,
    say,
    until,
    verdict,
)

a = Cluster(3, program=PREVIOUS).up("--lease", "10s")
a.open(1, 100), a.open(2)
if not CONTROL:
    for program in (BIN, PREVIOUS):
        (
            a.kill(2, how=signal.SIGTERM),
            a.start(2, program=program),
            a.well(),
            time.sleep(2),
        )
a.kill(how=signal.SIGTERM)
new = DIR + "/new"
need(run(["cp", "-a", a.archive, new])[0] == 0, "no copy")
old, a.archive = a.archive, new
say(a.must("fence", "--move-to", new))
a.start(), a.well(), a.pay(1, 2, 1), a.must("backups", "check", a.backup())
shutil.rmtree(old)
a.program = BIN
for node in range(3):
    a.kill(node, how=signal.SIGTERM), a.start(node)
    say(
        "upgraded",
        node,
        "readyz:",
        until(lambda: a.api("GET", "/readyz", at=node)[0] == 200, 15),
        "status:",
        a.cli("status")[0],
    )
time.sleep(12)
got = a.api(
    "POST",
    "/v1/transfers",
    {"from": "1", "to": "2", "amount": 1},
    {"Idempotency-Key": key()},
)
say(got, a.cli("status")[1][-1500:])
say("the advice:", a.cli("fence", "--move-to", new))
if got[0] != 201:
    say(
        "--old-place-gone:",
        a.cli("fence", "--move-to", new, "--old-place-gone"),
        a.pay(1, 2, 1)[0],
    )
verdict(got[0] != 201, "the upgrade has stopped the ledger")
