"""The archive's folder is moved by the guide. One node still has the old path. The control gives every node the new one.
--third keeps the fence in a third place."""

import glob
import os
import shutil
import sys
import time
import signal
from harness import (
    CONTROL,
    Cluster,
    DIR,
    accounts_under,
    key,
    need,
    run,
    say,
    until,
    verdict,
)

third = ["--fence", DIR + "/fence"] if "--third" in sys.argv else []
c = Cluster(3, ["--retry-window", "2s", *third]).up(*third)
c.split("", "0", "1")
accts = [c.open(next(accounts_under(p)), 1000) for p in ("00", "01", "10", "11")]
time.sleep(6)
c.kill(how=signal.SIGTERM)
old, new = c.archive, DIR + "/new"
need(run(["cp", "-a", old, new])[0] == 0, "no copy")
say(c.must("fence", "--archive", new, "--move-to", third[1] if third else new))
c.archive = new if CONTROL else old
c.start(0)
c.archive = new
c.start(1, 2)
until(lambda: c.cli("audit")[0] == 0, 60, "the cluster does not serve")
if until(lambda: "has been moved" in c.cli("status")[1], 5):
    verdict(False, "status names the node, which writes nothing")
until(
    lambda: any(s.get("leader") == "n0" for s in c.shards().values()),
    60,
    "n0 leads nothing",
)
paid = []
for _ in range(5):
    for i, a in enumerate(accts):
        k = key()
        need(c.pay(a, accts[i - 1], 1, k)[0] == 201, "not paid")
        paid.append((a, accts[i - 1], k))
    time.sleep(1)
time.sleep(15)
say("status, 20 s after the move:", c.cli("status"))


def files(d):
    return {
        os.path.relpath(f, d)
        for f in glob.glob(d + "/history/date=*/**/*.parquet", recursive=True)
    }


only_old = files(old) - files(new)
say("files only in the old place:", len(only_old))
shutil.rmtree(old)  # as the guide allows by now
c.kill(0, how=signal.SIGTERM)
c.start(0)
time.sleep(8)
st = [c.api("GET", f"/v1/accounts/{a}/entries?limit=100") for a in accts]
say("statements:", [(s, b.get("code")) for s, b in st])
say(c.cli("status")[1][:500])
say(c.cli("backups", "check", c.backup()))
verdict(bool(only_old), "history went to the place that the archive had left")
