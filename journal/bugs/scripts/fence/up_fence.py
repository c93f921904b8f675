"""`pennyrail up` makes its fence anew at a start, as `--old-place-gone` would, though nobody has declared that.

By default the fence is moved to a third place whose last name is `archive`, and `up` is restarted. The control names it `fence`.
With --moved, the cluster's folder is copied to another disk, and only the copy is ever started. The control starts the original.
Either way a backup is then restored with --replace from an earlier copy of the archive, with no declaration."""

import os
import re
import signal
import sys
import time
from harness import (
    BIN,
    CONTROL,
    Cluster,
    DIR,
    free_port,
    key,
    need,
    run,
    say,
    spawn,
    taken,
    until,
    verdict,
)

MOVED = "--moved" in sys.argv
data, base, copy = DIR + "/data", free_port(), DIR + "/copy"
a = Cluster(3, archive=data + "/archive")
a.ports = [(base + 2 * it, base + 2 * it + 1) for it in range(3)]
taken.update(range(base, base + 6))


def up(folder):
    process = spawn(
        [BIN, "up", "--data", folder, "--base-port", str(base)], DIR + "/up.log"
    )
    until(lambda: os.path.exists(folder + "/cluster.json"), 60, "`up` does not serve")
    return process


def stop(process):
    process.send_signal(signal.SIGINT)
    process.wait()


process = up(data)
a.token = open(data + "/credentials/admin.token").read().strip()
a.id = re.search(r"cluster (\w+)", a.must("fence"))[1]
a.must("currency", "PNY", 10**12)
a.open(1, 100), a.open(2), a.open(3)
if not MOVED:
    a.must("fence", "--move-to", DIR + "/far/" + ("fence" if CONTROL else "archive"))
name = a.backup()
stop(process)
need(run(["cp", "-a", a.archive, copy])[0] == 0, "no copy")
if MOVED and not CONTROL:
    need(run(["cp", "-a", data, DIR + "/larger-disk"])[0] == 0, "no copy")
    data = DIR + "/larger-disk"
process = up(data)
b = Cluster(3, ["--credentials", data + "/credentials/node"])
b.token = a.token
# `up` has no --lease, so the honest wait is 16.5 minutes. Without --wait, the old nodes are truly off while the restore runs,
# the wait is waived, and they are then started again, at which a closed fence must stop them.
WAIT = "--wait" in sys.argv
if not WAIT:
    stop(process)
code, text = b.init(
    "--restore",
    name,
    "--from",
    copy,
    "--replace",
    a.id,
    "--nodes",
    "3",
    *([] if WAIT else ["--stopped", a.id]),
)
need(code == 0, text)
say([line for line in text.splitlines() if "fenced" in line])
b.start()
until(
    lambda: time.sleep(1) or b.cli("audit")[0] == 0,
    1100,
    "the replacement does not serve",
)
if not WAIT:
    spawn([BIN, "up", "--data", data], DIR + "/up.log")
    time.sleep(8)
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
