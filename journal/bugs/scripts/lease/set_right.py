"""PENNYRAIL=... python3 set_right.py MODE (root, cc; 60 s). Exits 1 if the replaced cluster serves, 0 if not, 2 if the set-up failed.
Every old machine loses the archive's mount and is frozen. The replacement waits out the lease of 20 s and pays. The old machines wake, and:
  follower  one follower's wall clock is set right as it wakes
  leader    the leader's is
  pair      as `leader`, and 2 s later a follower is switched off, so that the only quorum left has a right clock
  two       two are set right, 2 s apart
  all       control: all are set right as they wake
  paused    control: one follower was only paused, so its uptime ran on
  none      no clock is set right (bug 461)"""

from harness import Cluster, Machines, key, need, re, say, sys, time, verdict

MODE = sys.argv[1]
old, new = Machines(3), Cluster(3)
old.up("--lease", "20s")
rider, shop, kiosk = old.open(1001, 100), old.open(1002), old.open(1003)
time.sleep(4)
backup = re.findall(r"^\d{8}-\d+-\d+$", old.cli("backup")[1], re.M)[-1]
cluster = (
    old.cli("backups", "list", "--from", old.archive)[1]
    .splitlines()[0]
    .split()[-1]
    .rstrip(":")
)
leader, voters = old.root()
second, third = (n for n in voters if n != leader)
old.lose_archive()
id = key()  # A payment that was about to be sent.
old.stop(voters)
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
lost = time.time() - old.stopped_at
old.shift([leader, third] if MODE == "paused" else voters, -lost, -lost)
old.set_right(
    {
        "follower": [second],
        "two": [second],
        "leader": [leader],
        "pair": [leader],
        "all": voters,
    }.get(MODE, [])
)
old.wake()
time.sleep(2)
if MODE == "pair":
    old.kill(third)
if MODE == "two":
    old.set_right([third])
time.sleep(1.5)
read = old.account(leader, rider)
status, answer = old.outcome(6, leader, rider, kiosk, 100, id)
verdict(
    status == 201 or read,
    f"the replaced cluster answers a payment of the same 100 with {status} {answer.get('code') or answer.get('status')}, and a read with balance {read and read['balance']}",
)
