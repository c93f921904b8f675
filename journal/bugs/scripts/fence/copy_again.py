"""The archive is moved by the guide, from a copy that lacks the newest files. Status says so, and the operator runs the same `cp` again, and then the
same `fence`. The control copies only `history/` again."""

import signal
import time
from harness import CONTROL, Cluster, DIR, key, need, run, say, until, verdict

a = Cluster(3, ["--retry-window", "2s"]).up("--lease", "10s")
a.open(1, 100), a.open(2)
old, new = a.archive, DIR + "/new"
until(lambda: run(["cp", "-aT", old, new])[0] == 0, 10, "no copy")
a.pay(1, 2, 1), time.sleep(12)
a.kill(how=signal.SIGTERM)
a.archive = new
a.must("fence", "--move-to", new)
a.start(), time.sleep(10)
say(a.cli("status")[1][-600:])
part = "/history" * CONTROL
need(run(["cp", "-aT", old + part, new + part])[0] == 0, "no copy")
say(a.cli("fence", "--move-to", new))
time.sleep(14)
got = a.api(
    "POST",
    "/v1/transfers",
    {"from": "1", "to": "2", "amount": 1},
    {"Idempotency-Key": key()},
)
say(a.cli("status")[1][-800:])
verdict(got[0] != 201, f"the ledger has stopped: {got[0]}")
