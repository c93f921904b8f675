"""All nodes are paused for 15 s, so a hold of 45 s that is opened next has a timer. The wall clocks and the store's step 30 s ahead while the
nodes run. The nodes restart, which only saves the wait for the step to be followed. The clocks step again. --control leaves out the pause.
Harness: journal/bugs/scripts/lease (root, cc)."""

from harness import CONTROL, Machines, key, time, until, verdict

c = Machines(3).up()
rider, other = c.open(1001, 100), c.open(1002)
time.sleep(3)
if not CONTROL:
    c.stop(range(3)), time.sleep(15), c.wake()
time.sleep(2)
asked = time.time()
c.hold(0, rider, 100, 45), time.sleep(1)
c.shift(range(3), 30), c.set_store(30), time.sleep(2)
c.kill(), c.start(), time.sleep(4)
c.shift(range(3), 30), c.set_store(60)
paid = until(lambda: c.pay(0, rider, other, 100, key(60))[0] == 201, 30)
lasted = time.time() - asked
verdict(
    paid and lasted < 44.9,
    f"{lasted:.1f} s after the call for a hold of 45 s its money is {'spent by another payment' if paid else 'still held'}",
)
