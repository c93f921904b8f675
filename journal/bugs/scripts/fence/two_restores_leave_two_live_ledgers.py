"""One backup is restored twice with --replace, from a copy of its archive and from the original, and every declaration is true.
Both new clusters serve, and each spends the same balance.

The old machines are destroyed, and the original archive is away during the first restore. In the control it is there.
With --format-3 the old cluster ran 0.1.0, nothing is ever away, and --stopped is enough."""

import os
import shutil
import sys
import time
from harness import BIN, CONTROL, Cluster, DIR, PREVIOUS, need, say, verdict

is_old = "--format-3" in sys.argv and not CONTROL
old = Cluster(3, program=PREVIOUS if is_old else BIN).up()
old.open(1001, 500), old.open(2001), old.open(2002)
backup = old.backup()
old.destroy(0, 1, 2)
copy = shutil.copytree(old.archive, DIR + "/copy")
word = ["--replace", old.id, "--stopped" if is_old else "--destroyed", old.id]


def restore(source):
    c = Cluster(3)
    status, text = c.init("--restore", backup, "--from", source, *word)
    say("The restore from", os.path.basename(source), "exits with", status, text if status else "")
    if status == 0:
        c.start()
        return c.well()


is_away = not CONTROL and not is_old
if is_away:
    os.rename(old.archive, old.archive + "-away")
first = restore(copy)
if is_away:
    os.rename(old.archive + "-away", old.archive)
time.sleep(35)  # The first replacement could close the old fence now.
second = restore(old.archive)
need(first or second, "both restores failed")
time.sleep(10)
paid = [c.pay(1001, shop, 500)[0] for c, shop in ((first, 2001), (second, 2002)) if c]
say("Account 1001 holds 500. Paying 500 at each cluster gets", paid)
need(201 in paid, "no cluster pays")
verdict(paid == [201, 201], "two replacements of one cluster are live, and have spent one balance twice")
