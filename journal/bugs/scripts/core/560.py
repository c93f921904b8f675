"""PENNYRAIL=... python3 560.py MODE. Exits 1 if one balance is spent in both clusters, 0 if not, 2 if the set-up failed.
The old cluster loses its fence and is replaced; the replacement waits out the lease of 20 s. Two machines are frozen meanwhile
(with ALONE=1 only the leader's, and one follower is off). The other follower's machine runs throughout: it is neither frozen nor rebooted.
  mended     that follower's clock was a minute ahead, and was set right long before. Its PROCESS restarts during the freeze
  norestart  control: as mended, with no restart
  right      control: as mended, with a clock that was always right"""

import atexit
import re

from harness import (
    Cluster,
    Machines,
    key,
    need,
    os,
    say,
    subprocess,
    sys,
    time,
    verdict,
)

MODE = sys.argv[1]
old, new = Machines(3), Cluster(3)
holder = subprocess.Popen(["unshare", "--mount", "sleep", "900"])
atexit.register(holder.kill)
time.sleep(1)
old.enter = dict.fromkeys(
    range(old.count), ["nsenter", "--mount", "--target", str(holder.pid)]
)  # These machines have mounts of their own.
old.up("--lease", "20s")
rider, shop, kiosk = old.open(1001, 100), old.open(1002), old.open(1003)
time.sleep(2)
leader, voters = old.root()
second, third = (n for n in voters if n != leader)
if MODE in ("mended", "norestart"):
    old.shift([second], 60)
    time.sleep(2)
    old.set_right([second])
time.sleep(int(os.environ.get("WAIT", 15)))
backup = re.findall(r"^\d{8}-\d+-\d+$", old.cli("backup")[1], re.M)[-1]
cluster = (
    old.cli("backups", "list", "--from", old.archive)[1]
    .splitlines()[0]
    .split()[-1]
    .rstrip(":")
)
need(old.root()[0] == leader, "the lead has moved")
say("status:", old.api(leader, "GET", "/v1/status")[1]["health"])
# The old machines lose the archive and its fence, as with a lost mount.
subprocess.run(
    [*old.enter[0], "mount", "-t", "tmpfs", "empty", old.archive], check=True
)
time.sleep(0.5)
frozen = [leader] if os.environ.get("ALONE") else [leader, third]
if third not in frozen:
    old.kill(third)
old.stop(frozen)
if MODE in ("mended", "right"):
    old.kill(second)
else:
    old.faults(
        second, mute_to="All"
    )  # A frozen machine's kernel queues no packets, as that of a stopped process does.
need(
    new.cli(
        "init",
        *new.where(0),
        "--restore",
        backup,
        "--from",
        old.archive,
        "--replace",
        cluster,
    )[0]
    == 0,
    "no restore",
)
new.start()
need(new.outcome(60, 0, rider, shop, 100)[0] == 201, "the replacement does not serve")
say("the replacement has paid the rider's 100 to the shop")
if MODE in ("mended", "right"):
    old.start(second)
    time.sleep(1)
else:
    old.faults(second)
lost = old.wake(frozen)
time.sleep(1.5)
read = old.account(leader, rider)
status, answer = old.outcome(12, leader, rider, kiosk, 100, key(-70))
verdict(
    status == 201 or read,
    f"the replaced cluster answers a payment of the same 100 with {status} {answer.get('detail') or answer.get('status')}, and a read with balance {read and read['balance']}",
)
