"""Among small shards, loads are killed at random, and then two run at once while riders top up. --control has two large shards."""

import random
import time

from harness import BIN, CONTROL, DIR, Cluster, accounts_under, say, spawn, verdict

COUNT = 20_000
c = Cluster(3).up().split(*("0" * depth for depth in range(1 if CONTROL else 8)))
command = [BIN, "load", str(COUNT), "PNY", "--balance", "500", "--node", c.addr(0)]
for _ in range(6):
    load = spawn(command, DIR + "/load.log")
    time.sleep(random.uniform(0.2, 1.2))
    load.kill()
near = accounts_under("000000", first=1)
riders, loads, used = (
    [next(near) for _ in range(200)],
    [spawn(command, DIR + "/load.log") for _ in range(2)],
    0,
)
while any(it.poll() is None for it in loads):
    used += c.pay("reserve:PNY", random.choice(riders), 7)[0] == 201
say(used, "top-ups.", open(DIR + "/load.log").read())
amounts = [[entry["amount"] for entry in c.statement(it)] for it in riders]
late, skipped = (
    sum(500 in it[1:] for it in amounts),
    sum(it[0] != 500 for it in amounts),
)
astray = (
    10**12 - c.account("reserve:PNY")["balance"] - 7 * used - 500 * (COUNT - skipped)
)
verdict(
    late or astray or any(it.returncode for it in loads),
    f"{late} used accounts were paid, {skipped} passed over, and {astray} is astray",
)
