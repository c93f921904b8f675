"""A salvage releases a hold that was confirmed before the window that it names, and keeps in its place one that was not open.
The shop's capture is then rejected for good.

The shard's only survivor is a former leader, whose log ends in a hold that was never committed. The control leaves that request out."""

import calendar
import signal
import time

from harness import CONTROL, Cluster, key, need, say, verdict

c = Cluster(4, ["--retry-window", "6s"]).up()
rider, hotel, other = c.open(1001, 100), c.open(2001), c.open(3001, 100)


def hold(amount: int) -> dict:
    return {"account": str(rider), "amount": amount, "expires_in_s": 3600}


deposit = key()
need(c.final("POST", "/v1/holds", hold(60), deposit)[0] == 201, "no hold")
confirmed = time.time()
say("A hold of 60 is confirmed.")
time.sleep(10)
for _ in range(20):
    c.pay(other, hotel, 1)
c.backup()
leader, lost = c.leader_of(""), c.nodes_of("")

# The followers stall, and all three nodes crash. The followers come back, and go on without their old leader.
lost.remove(leader)
[c.procs[it].send_signal(signal.SIGSTOP) for it in lost]
if not CONTROL:
    need(c.api("POST", "/v1/holds", hold(30), {"Idempotency-Key": key()}, at=leader, timeout=0.3)[0] != 201, "the followers answered")
c.kill(leader, *lost)
c.start(*lost)
status, answer = c.pay(rider, other, 40)
need(status == 201 and c.account(rider)["available"] == 0, f"the payment of what is not held got {answer}")
time.sleep(3)
c.destroy(*lost)
c.start(leader)
time.sleep(1)

status, report = c.salvage(lost)
need(status == 0, report)
since = report["exposed"][0]["since"]
since = calendar.timegm(time.strptime(since[:19], "%Y-%m-%dT%H:%M:%S"))
need(since > confirmed, "the window covers the hold")
say(f"The salvage's window starts {since - confirmed:.0f} s after that hold was confirmed.")
c.kill()
c = Cluster(3).restore(report["name"], c)
account = c.account(rider)
say(f"After the restore the balance is {account['balance']}, of which {account['balance'] - account['available']} is held.")
status, answer = c.pay(rider, hotel, 60, hold=deposit)
say("The capture of the hold gets", status, answer.get("code", ""))
verdict(status != 201, "a confirmed hold from before the window is lost")
