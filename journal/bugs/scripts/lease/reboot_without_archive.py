"""Every clock is right, and the lease is 15 minutes. The archive's mount is lost, and one follower is then away for AWAY seconds (default 0).
MODE is `restart` (its process) or `reboot`. --control keeps the archive. Harness: journal/bugs/scripts/lease (root, cc)."""

from harness import CONTROL, Machines, need, os, say, sys, time, verdict

c = Machines(3).up()
rider, shop = c.open(1001, 100), c.open(1002)
leader, voters = c.root()
x = next(n for n in voters if n != leader)
time.sleep(5)
CONTROL or c.lose_archive()
time.sleep(2)
need(
    c.outcome(5, leader, rider, shop, 1)[0] == 201,
    "the loss of the archive alone stops payments",
)
c.kill(x)
sys.argv[1] == "reboot" and c.reboot([x])
time.sleep(float(os.environ.get("AWAY", 0)))
c.start(x), time.sleep(4)
began = time.time()
status = c.outcome(35, leader, rider, shop, 1)[0]
say(f"after {time.time() - began:.0f} s a payment gets {status}\n" + c.cli("status")[1])
if status != 201:
    c.find_archive()
    say("with the archive back:", c.outcome(20, leader, rider, shop, 1)[0])
verdict(status != 201, "the shard stays stopped, with all of its nodes up")
