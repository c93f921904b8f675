"""PENNYRAIL=... python3 loan_launders.py MODE (root, cc; 60 s). Exits 1 if the replaced cluster serves, 0 if not, 2 if the set-up failed.
Five old machines, three of which hold the one shard, lose the archive's mount and are frozen. The replacement waits out the lease of 30 s and pays.
The shard's machines wake, and ALL THREE have their wall clocks set right, one after another. The two idle machines wake:
  late      one after the first clock is set, and one after the second
  together  control: with the others"""

from harness import Cluster, Machines, key, need, re, say, signal, sys, time, verdict

MODE = sys.argv[1]
old, new = Machines(5), Cluster(3)
old.up("--lease", "30s")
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
idle = [n for n in range(5) if n not in voters]
old.lose_archive()
old.stop(range(5))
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
old.shift(range(5), -lost, -lost)


def wake(nodes):
    return [old.procs[n].send_signal(signal.SIGCONT) for n in nodes]


wake(voters if MODE == "late" else range(5))
for step, n in enumerate(sorted(voters, key=lambda n: n == leader)):
    old.set_right([n])
    time.sleep(1.5)
    wake(idle[step : step + 1])
    time.sleep(1.5)
    status, read = old.api(leader, "GET", f"/v1/accounts/{rider}", timeout=1)
    say(
        f"{step + 1} of the shard's 3 clocks are right; a read gets {status} {read.get('balance', '')}"
    )
status, answer = old.outcome(6, leader, rider, kiosk, 100, key(-lost))
verdict(
    status == 201 or "balance" in read,
    f"the replaced cluster answers a payment of the same 100 with {status} {answer.get('code') or answer.get('status')}",
)
