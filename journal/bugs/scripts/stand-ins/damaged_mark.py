"""Bug 613. One bit of a group's newest log mark is flipped (not with --control). Then two nodes of three are started."""

import glob
import time
from pathlib import Path

from harness import CONTROL, verdict
from rig import Rig

c = Rig(3)
c.archive = c.dir + "/archive"
rich = c.up().open(1, 10**9)
time.sleep(2)
c.kill(2)
c.payments(0, rich, 2)
c.start(2)
time.sleep(4)
c.kill()
mark = Path(min(glob.glob(c.archive + "/marks/logs/*/f*")))
contents = bytearray(mark.read_bytes())
contents[5] ^= not CONTROL
mark.write_bytes(contents)
c.start(1, 2)
count = c.payments(1, rich, 10)
verdict(not count, f"{count} payments in 10 s with two nodes of three: {c.findings(1)}")
