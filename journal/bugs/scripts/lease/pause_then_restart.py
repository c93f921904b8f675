"""PENNYRAIL=... python3 pause_then_restart.py MODE (root, cc; 60 s). Exits 1 if payments stop, 0 if not, 2 if the set-up failed.
Every clock is right throughout, and the lease is 15 minutes. The archive's mount is lost. Then:
  both     all nodes are paused (SIGSTOP) for 12 s, serve again, and 3 s later their processes restart
  pause    control: no restart
  restart  control: no pause
  store    control: as `both`, with the archive there"""

from harness import Machines, need, os, say, sys, time, verdict

MODE = sys.argv[1]
c = Machines(3).up()
rider, shop = c.open(1001, 100), c.open(1002)
time.sleep(3)
if MODE != "store":
    c.lose_archive()
if MODE != "restart":
    c.stop(range(3))
time.sleep(12)
if MODE != "restart":
    c.wake()
time.sleep(3)
need(c.outcome(10, 0, rider, shop, 1)[0] in (200, 201), "no payment before the restart")
if MODE != "pause":
    c.kill()
    c.start()
began = time.time()
status, answer = c.outcome(int(os.environ.get("WAIT", 30)), 0, rider, shop, 1)
say(
    f"after {time.time() - began:.0f} s a payment gets {status}",
    [it[:120] for it in c.cli("status")[1].splitlines() if "CRITICAL" in it],
)
if status == 503 and MODE != "store":
    c.find_archive()
    say("with the archive back:", c.outcome(10, 0, rider, shop, 1)[0])
verdict(status not in (200, 201), "right clocks are tied until the fence is back")
