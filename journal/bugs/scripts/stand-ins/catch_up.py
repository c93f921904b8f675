"""Bug 611. A follower is away until it needs a snapshot. The archive fails, and the follower is started again.
--control: it is away for only a few payments."""

import time

from harness import CONTROL, need, say, verdict
from rig import Rig

c = Rig(3, ["--drill", "--memory", "1GiB"]).up()
rich = c.open(1, 10**9)
time.sleep(2)
lead = c.leader_of("")
away = (lead + 1) % 3
if not CONTROL:
    c.kill(away)
need(
    c.cli(
        "load",
        "1500000",
        "PNY",
        "--first",
        "1000",
        "--balance",
        "1",
        "--timeout",
        "90s",
    )[0]
    == 0,
    "no accounts",
)
if CONTROL:
    time.sleep(3)
    c.kill(away)
c.payments(lead, rich, 12)
c.delay(-1)
say("without a follower and the archive:", c.payments(lead, rich, 2), c.findings(lead))
c.start(away)
c.faults(away, delay={"secs": 0, "nanos": 20 * 10**6})
serves = any(c.payments(lead, rich, 5) for _ in range(8))
verdict(not serves, "it serves" if serves else "a whole shard served nothing for 40 s")
