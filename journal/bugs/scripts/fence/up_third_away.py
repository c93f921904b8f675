"""Bug 571's first case: the fence of `up` is in a third place named `archive`. That place is away for the moment at which `up` restarts, on its own
folder. The control leaves it there. To save 16.5 minutes the old nodes are off during the restore, and a closed fence must stop their next start."""

import os
import re
import signal
from harness import (
    BIN,
    CONTROL,
    Cluster,
    DIR,
    free_port,
    key,
    need,
    run,
    spawn,
    taken,
    until,
    verdict,
)

data, base, copy, far = DIR + "/data", free_port(), DIR + "/copy", DIR + "/far"
a = Cluster(3, archive=data + "/archive")
a.ports = [(base + 2 * it, base + 2 * it + 1) for it in range(3)]
taken.update(range(base, base + 6))


def up():
    process = spawn(
        [BIN, "up", "--data", data, "--base-port", str(base)], DIR + "/up.log"
    )
    until(lambda: os.path.exists(data + "/cluster.json"), 15)
    return process


def stop(process):
    process.send_signal(signal.SIGINT), process.wait()


process = up()
a.token = open(data + "/credentials/admin.token").read().strip()
a.id = re.search(r"cluster (\w+)", a.must("fence"))[1]
a.must("currency", "PNY", 10**12)
a.open(1, 100), a.open(2), a.open(3)
a.must("fence", "--move-to", far + "/archive")
name = a.backup()
stop(process)
need(run(["cp", "-a", a.archive, copy])[0] == 0, "no copy")
CONTROL or os.rename(far, far + ".away")
stop(up())
CONTROL or os.rename(far + ".away", far)
b = Cluster(3, ["--credentials", data + "/credentials/node"])
b.token = a.token
code, text = b.init(
    "--restore",
    name,
    "--from",
    copy,
    "--replace",
    a.id,
    "--nodes",
    "3",
    "--stopped",
    a.id,
)
need(code == 0, text)
b.start()
until(lambda: b.cli("audit")[0] == 0, 60, "the replacement does not serve")
process = up()
got = [
    c.api(
        "POST",
        "/v1/transfers",
        {"from": "1", "to": to, "amount": 100},
        {"Idempotency-Key": key()},
    )[0]
    for c, to in ((a, "2"), (b, "3"))
]
stop(process)
verdict(got == [201, 201], f"both clusters spend the same 100: {got}")
