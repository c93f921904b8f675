"""The `load` of 158f405f, which PREVIOUS names here, runs while riders make their first top-ups. --control runs the new one."""

import random

from harness import BIN, CONTROL, DIR, PREVIOUS, Cluster, need, say, spawn, verdict

COUNT = 60_000
c = Cluster(3).up().split("")
program = BIN if CONTROL else need(PREVIOUS, "PREVIOUS is not set")
load = spawn(
    [program, "load", str(COUNT), "PNY", "--balance", "500", "--node", c.addr(0)],
    DIR + "/load.log",
)
used = []
while load.poll() is None:
    if c.pay("reserve:PNY", rider := random.randint(1, COUNT), 7)[0] == 201:
        used.append(rider)
say(len(used), "top-ups.", open(DIR + "/load.log").read())
late = [it for it in used if 500 in [entry["amount"] for entry in c.statement(it)][1:]]
verdict(
    load.returncode != 0 or late != [],
    f"the load ends with {load.returncode}, and has paid these used accounts: {late}",
)
