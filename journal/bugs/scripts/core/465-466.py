# ruff: noqa: E401, E402, E701, E702, E731, F401, F403, F405
"""PENNYRAIL=... python3 465-466.py MODE. Exits 1 if one balance is spent in both clusters, 0 if not, 2 if the set-up failed.
Three old nodes lose the archive and are replaced; the replacement waits out their lease of 20 s. Meanwhile:
  short    two machines are frozen with their clocks for 12 s, less than the lease; the third is only paused, with right clocks
  awake    control: the third runs throughout
  paused   control: all three are only paused
  step     only the leader is frozen, past the lease. One follower is off. The other runs throughout, and its wall clock steps a minute back during the freeze
  mended   the same, but that clock had been a minute ahead, and the step sets it right
  before   control: the step back comes before the freeze (bug 448)
  right    control: no step"""

from harness import *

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
if MODE in ("before", "mended"):
    old.shift([second], 60 if MODE == "mended" else -60)
    time.sleep(8)
for n in voters:
    old.faults(n, without_archive=True)
time.sleep(0.5)
is_short = MODE in ("short", "awake", "paused")
if not is_short:
    old.kill(third)
old.stop(
    [leader]
    if not is_short
    else [leader, second]
    if MODE == "awake"
    else [leader, second, third]
)
if not is_short:
    old.faults(
        second, without_archive=True, mute_to="All"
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
time.sleep(old.stopped_at + 12 - time.time())
if is_short:
    lost = old.wake([] if MODE == "paused" else [leader, second])
    say("all old nodes run again")
elif MODE in ("step", "mended"):
    old.shift([second], -60)
need(new.outcome(60, 0, rider, shop, 100)[0] == 201, "the replacement does not serve")
say("the replacement has paid the rider's 100 to the shop")
if not is_short:
    old.faults(second, without_archive=True)
    lost = old.wake([leader])
    time.sleep(1.5)
read = old.account(leader, rider)
status, answer = old.outcome(4, leader, rider, kiosk, 100, key(-lost))
verdict(
    status == 201 or read,
    f"the replaced cluster answers a payment of the same 100 with {status} {answer.get('status')}, and a read with balance {read and read['balance']}",
)
