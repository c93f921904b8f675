"""PENNYRAIL=... python3 show.py MODE. Exits 1 if a hold of 30 s is closed early. The store is right and answers throughout.
two      two machines of three are frozen for 25 s, with their clocks. The third runs on. 4 s later a hold is opened, and then the two clocks are set right
all      all three are frozen, and are restarted with right clocks after the opening
drift    no freeze: the clocks of all run 2% slow until they are 6 s behind; then as `all`
two-restart  as `two`, but they are restarted
one      control: one machine is frozen
paused   control: two are only paused"""

from harness import Machines, key, say, seconds_of, sys, time, until, verdict

MODE = sys.argv[1]
c = Machines(3).up()
rider, shop, other = c.open(1001, 100), c.open(1002), c.open(1003, 100)
time.sleep(3)
leader, voters = c.root()
second, third = (n for n in voters if n != leader)
nodes = {"all": voters, "drift": voters, "one": [leader]}.get(MODE, [leader, second])
if MODE == "drift":
    for _ in range(3000):
        c.shift(nodes, -0.002)
        time.sleep(0.1)
else:
    c.stop(nodes)
    time.sleep(25)
    c.wake([] if MODE == "paused" else nodes)
time.sleep(4)
id, asked = key(-20), time.time()
status, answer = c.api(
    leader,
    "POST",
    "/v1/holds",
    {"account": str(rider), "amount": 100, "expires_in_s": 30},
    {"Idempotency-Key": id},
)
if status != 201:
    verdict(False, f"the hold must wait: {answer}")
say(f"the hold expires {seconds_of(answer['expires_at']) - asked:.1f} s after its call")
time.sleep(1)
if MODE in ("all", "drift", "two-restart"):
    c.kill(*nodes)
    c.set_right(nodes)
    c.start(*nodes)
else:
    c.set_right(nodes)
until(lambda: c.pay(leader, rider, other, 100)[0] == 201, 70, "the hold never ends")
lasted = time.time() - asked
say("the capture gets", c.outcome(5, leader, rider, shop, 100, hold=id)[1].get("code"))
verdict(
    lasted < 29.9,
    f"the held money was spent by another payment {lasted:.1f} s after the call for a hold of 30 s",
)
