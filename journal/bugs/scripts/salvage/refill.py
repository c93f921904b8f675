"""A cluster that still writes the previous format loses the logbook's shard. After the salvage a refill reports success, and has paid nothing.
PREVIOUS names the binary of 158f405f here. The control runs `pennyrail upgrade` before the backup."""

import signal
import time

from harness import BIN, CONTROL, PREVIOUS, Cluster, bits, need, say, until, verdict

c = (
    Cluster(6, ["--retry-window", "6s"], program=need(PREVIOUS, "PREVIOUS is not set"))
    .up()
    .split("")
)
c.program = BIN
for node in range(c.count):
    c.kill(node, how=signal.SIGTERM)
    c.start(node)
    until(
        lambda node=node: c.api("GET", "/readyz", at=node)[0] == 200,
        30,
        "a node is not ready",
    )
if CONTROL:
    until(lambda: c.cli("upgrade")[0] == 0, 20, "no upgrade")
logbook = "4c4f4742-4f4f-004b" + c.account("reserve:PNY")["id"][18:]
c.must("cashiers", "PNY", 1000)
c.backup()
rider = c.open(1001)
cashier = c.pay("cashier:PNY", rider, 1000)[1]["from"]
say("A top-up of 1000, and a refill:", c.must("cashiers", "PNY", 1000, "--json"))
time.sleep(5)

lost = c.nodes_of(bits(logbook)[0])
c.destroy(*lost)
status, report = c.salvage(lost)
need(status == 0, report)
c.kill()
c = Cluster(3).restore(report["name"], c).well()
# With any other amount the refill gets a false 409 instead, and the cashier stays dry just the same.
need(c.pay("cashier:PNY", rider, 999)[0] == 201, "no top-up")
status, text = c.cli("cashiers", "PNY", 1000, "--json")
say("After the salvage, a top-up of 999, and a refill:", status, text)
time.sleep(2)
balance = c.account(cashier)["balance"]
say(
    f"The cashier holds {balance}. The next top-up gets",
    c.pay("cashier:PNY", rider, 1000)[1].get("code", "201"),
)
verdict(
    status == 0 and balance != 1000,
    "the refill says that it has drawn 1000, and has left the cashier dry",
)
