"""The fence's third place is truly gone. The old nodes run on their leases, at addresses that the archive lists and that take connections. A restore
from a copy is given a true --without-fence and a false --destroyed. The control keeps the place, and pauses the nodes during `init`."""

import shutil
import signal
from harness import CONTROL, Cluster, DIR, key, run, say, until, verdict

F, copy = DIR + "/fence", DIR + "/copy"
a, b = Cluster(3, ["--fence", F]).up("--fence", F), Cluster(3)
a.open(1, 100), a.open(2), a.open(3)
name = a.backup()
until(lambda: run(["cp", "-aT", a.archive, copy])[0] == 0, 10, "no copy")
say("holders in the copy:", open(copy + "/leases/holders").read().strip())
CONTROL or shutil.rmtree(F)
CONTROL and [it.send_signal(signal.SIGSTOP) for it in a.procs.values()]
code, text = b.init(
    "--restore",
    name,
    "--from",
    copy,
    "--replace",
    a.id,
    "--destroyed",
    a.id,
    "--without-fence",
    "--nodes",
    "3",
)
[it.send_signal(signal.SIGCONT) for it in a.procs.values()]
say(text)
code and verdict(False, "refused")
b.start()
until(lambda: b.cli("audit")[0] == 0, 15)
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
