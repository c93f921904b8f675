"""Three zones have a power cut, and recover fully. Later z2's node is stopped, and a shard splits. Then z1 fails, and z2's node
is started again, with no reboot. --control restarts the nodes in place of the power cut.
--archive loses the archive in place of z1, as in bug 618.
Usage: SCRIPT PENNYRAIL [--control]."""

import os
import sys
import time
from pathlib import Path

os.environ["PENNYRAIL"] = sys.argv[1]
from harness import CONTROL, accounts_under, key, need, say, until, verdict  # noqa: E402
from rig import Rig  # noqa: E402


class Zoned(Rig):
    def where(self, n):
        return super().where(n) + ["--zone", f"z{n}"]


def pays(payer, seconds):
    id = key()
    return bool(
        until(
            lambda: (
                c.pay(0, payer, c.reserve, 1, id, wait="committed")[0] in (200, 201)
            ),
            seconds,
        )
    )


def get_ready():
    until(
        lambda: all(c.api(n, "GET", "/readyz")[0] == 200 for n in range(3)),
        30,
        "not ready",
    )


c = Zoned(3).up()
payers = [c.open(next(accounts_under(it)), 1000) for it in "01"]
get_ready()
c.kill()
if not CONTROL:
    for witness in Path(c.dir).glob("witness*/*"):
        witness.unlink()
c.start()
need(pays(payers[0], 30), "it did not recover")
get_ready()
time.sleep(5)
say("after the recovery:", c.findings(0))
c.kill(2)
time.sleep(3)
c.split("")
need(all(pays(it, 10) for it in payers), "the halves do not serve")
c.delay(-1) if "--archive" in sys.argv else c.kill(1)
before = len(c.log(2))
c.start(2)
served = [pays(it, 30) for it in payers]
need("the witness vouches" in c.log(2)[before:], "z2 is not vouched for")
say(
    [
        (it["code"], it.get("summary"))
        for it in c.api(0, "GET", "/v1/status")[1]["findings"]
    ]
)
c.delay(0) if "--archive" in sys.argv else c.start(1)
say("with everything back:", [pays(it, 15) for it in payers])
verdict(not all(served), f"the halves serve within 30 s: {served}")
