"""PENNYRAIL=... python3 shared_leap.py MODE (root, cc). Exits 1 if a hold of 40 s is closed early, 0 if not, 2 if the set-up failed.
Every clock of every machine leaps 30 s ahead, and the store's too (bug 464).
  running   control: while the nodes run
  stopped   during a SIGSTOP of 0.1 s
  restart   while they run; their processes restart AFTER seconds later (default 2)
  minority  as `restart`, with four idle nodes of seven off
  step      as `stopped`, but only the wall clocks move"""

from harness import Machines, os, sys, time, until, verdict

MODE = sys.argv[1]
c = Machines(7 if MODE == "minority" else 3).up()
rider, shop, other = c.open(1001, 100), c.open(1002), c.open(1003)
time.sleep(12)
leader, voters = c.root()
asked = time.time()
id, _ = c.hold(leader, rider, 100, 40)
time.sleep(2)
if MODE == "minority":
    c.kill(*(n for n in range(7) if n not in voters))
if MODE in ("stopped", "step"):
    c.stop(voters)
c.shift(voters, 30, 0 if MODE == "step" else 30)
c.set_store(30)
if MODE in ("stopped", "step"):
    c.wake()
if MODE in ("restart", "minority"):
    time.sleep(float(os.environ.get("AFTER", 2)))
    c.kill(*voters)
    c.start(*voters)
paid = until(lambda: c.pay(leader, rider, other, 100)[0] == 201, 36)
lasted = time.time() - asked
verdict(
    paid and lasted < 39.9,
    f"{lasted:.1f} s after the call for a hold of 40 s its money is {'spent by another payment' if paid else 'still held'}",
)
