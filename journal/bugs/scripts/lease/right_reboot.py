"""PENNYRAIL=... python3 right_reboot.py MODE (root, cc; 60 s). Exits 1 if the ledger stops, 0 if not, 2 if the set-up failed.
The lease is the default, 15 minutes. One follower once booted with its clock an hour behind, and was set right after its node had started.
Later, with every clock right and status ok, the archive's mount is lost, and:
  reboot    that machine reboots, with a right clock
  restart   control: only its process restarts
  right     control: it reboots, but its clock was never wrong"""

from harness import Machines, need, os, say, sys, time, verdict

MODE = sys.argv[1]
c = Machines(3).up()
rider, shop = c.open(1001, 100), c.open(1002)
leader, voters = c.root()
x = next(n for n in voters if n != leader)
c.kill(x)
c.reboot([x])
c.shift([x], 0 if MODE == "right" else -3600)
c.start(x)
time.sleep(3)
c.set_right([x])
time.sleep(int(os.environ.get("WAIT", 35)))
say("status:", c.api(leader, "GET", "/v1/status")[1]["health"])
c.lose_archive()
began = time.time()
time.sleep(2)
need(
    c.outcome(5, leader, rider, shop, 1)[0] == 201,
    "the loss of the archive alone stops payments",
)
c.kill(x)
if MODE != "restart":
    c.reboot([x])
c.start(x)
time.sleep(4)
status, answer = c.outcome(15, leader, rider, shop, 1)
read = c.account(leader, rider)
say(
    f"{time.time() - began:.0f} s into the outage a payment gets {status} {answer.get('detail', '')}, and a read {read and read['balance']}"
)
if status != 201:
    c.kill(x)
    say("with that node off:", c.outcome(5, leader, rider, shop, 1)[0])
    c.find_archive()
    say("with the fence back:", c.outcome(20, leader, rider, shop, 1)[0])
verdict(status != 201, "a follower that comes back with a right clock ends every lease")
