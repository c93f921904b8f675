"""The archive is copied while the cluster runs, the fence is moved there, and the nodes are restarted on the copy. They accept it, though it
lacks files and marks that they have written. Status passes and a backup is confirmed, which no restore accepts. The control copies after the stop."""

import signal
import time

from harness import CONTROL, Cluster, DIR, key, need, run, say, until, verdict

c = Cluster(3, ["--retry-window", "2s"]).up()
c.open(1001, 500)
c.open(1002)
time.sleep(4)
old, new, fare = c.archive, DIR + "/moved", key()
c.must("fence", "--move-to", DIR + "/fence")


def copy():
    return until(lambda: run(["cp", "-aT", old, new])[0] == 0, 10, "no copy")


if not CONTROL:
    copy()
need(c.pay(1001, 1002, 70, fare)[0] == 201, "no fare")
time.sleep(12)
c.kill(how=signal.SIGTERM)
if CONTROL:
    copy()
c.archive = new
c.start()
time.sleep(10)
status = c.cli("status")
say(status)
code, text = c.cli("backup")
say(code, text)
check = c.cli("backups", "check", text.split()[-1])
say(check)
say(
    c.api(
        "POST",
        "/v1/transfers",
        {"from": "1001", "to": "1002", "amount": 70},
        {"Idempotency-Key": fare},
    )
)
say(c.api("GET", "/v1/accounts/1001/entries"))
verdict(
    status[0] == 0 and code == 0 and check[0] != 0,
    "status passes and a backup is confirmed on an archive that lacks history",
)
