"""`init` is refused on a second machine, which then joins as usual. Later its folder lacks `head`, and the same `init` is run again.
Uses journal/bugs/scripts/salvage/harness.py. --control: there was no first `init`."""

import os
from harness import BIN, CONTROL, Cluster, need, run, say, verdict

c = Cluster(3)
need(c.init()[0] == 0, "no init")
again = [BIN, "init", "--no-autoscale", *c.where(1)]
if not CONTROL:
    say(run(again))
c.start()
c.well().final("PUT", "/v1/currencies/PNY", {"supply": 10**12})
c.open(1, 500)
c.kill(1)
say(os.listdir(c.data(1)), run(again))
os.remove(c.data(1) + "/head")
before = set(os.listdir(c.data(1)))
say(run(again))
gone = before - set(os.listdir(c.data(1)))
verdict(gone, f"a refused init deleted {sorted(gone)} of a folder that had served")
