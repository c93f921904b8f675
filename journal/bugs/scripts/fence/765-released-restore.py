"""All nodes run the new version, in format 4. The operator restores with the released program (RELEASED), as backup.md advises "to keep a way back".
The old nodes are only paused, and the new program's `fence --stopped` should notice. --control restores with the new program.
"""

import os
import signal
import time

from harness import BIN, CONTROL, Cluster, key, need, say, until, verdict

RELEASED = os.environ["RELEASED"]
a = Cluster(3, program=RELEASED).up()
a.program = BIN
for node in range(3):
    a.kill(node, how=signal.SIGTERM), a.start(node), a.well()
a.open(1, 100), a.open(2), a.open(3)
name = a.backup()
until(lambda: os.path.exists(a.archive + "/leases/holders"), 40, "no list of addresses")
for process in a.procs.values():
    process.send_signal(signal.SIGSTOP)
b = Cluster(3, program=BIN if CONTROL else RELEASED)
code, text = b.init("--restore", name, "--from", a.archive, "--replace", a.id)
need(code == 0, text)
b.program = BIN
b.start(), time.sleep(3)
code, text = b.cli("fence", "--stopped", a.id)
say(code, text)
code == 0 or verdict(False, "the declaration is refused")
until(lambda: b.cli("audit")[0] == 0, 90, "the replacement does not serve")
say("the new cluster:", b.pay(1, 2, 100))
os.rename(
    a.archive, a.archive + ".away"
)  # The old nodes wake during an outage of their archive.
for process in a.procs.values():
    process.send_signal(signal.SIGCONT)
id = key()
say(
    "the old cluster:",
    until(lambda: (lambda got: got[0] == 201 and got)(a.pay_once(1, 3, 100, id)), 5),
)
verdict(True, "--stopped ended the wait though every old node's port takes connections")
