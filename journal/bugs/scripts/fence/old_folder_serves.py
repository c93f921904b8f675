""" "Replacing a cluster" on the same machines. Every old node is stopped, but two machines keep their data folders: step 1's `mv` was
missed, or failed on a mount point. Steps 2 to 5 follow. The control starts those two with the OLD archive, so that they find the fence."""

import signal
import time
from harness import CONTROL, Cluster, key, need, say, until, verdict

a = Cluster(3).up()
a.open(1, 100), a.open(2), a.open(3)
name = a.backup()
a.kill(how=signal.SIGTERM)
b = Cluster(5)
b.ports[:3] = a.ports
code, text = b.init(
    "--restore", name, "--from", a.archive, "--replace", a.id, "--stopped", a.id
)
need(code == 0, text)
if not CONTROL:
    a.archive = b.archive
a.start(1, 2)
b.start(0, 3, 4)
until(lambda: b.cli("audit")[0] == 0, 60, "the replacement does not serve")
time.sleep(40)
got = [
    c.api(
        "POST",
        "/v1/transfers",
        {"from": "1", "to": to, "amount": 100},
        {"Idempotency-Key": key()},
    )[0]
    for c, to in ((a, "2"), (b, "3"))
]
say("/servez of an old node:", a.api("GET", "/servez")[0], a.log(1)[-900:])
verdict(got == [201, 201], f"both clusters spend the same 100: {got}")
