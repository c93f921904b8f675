"""A shard splits while a zone is away. The archive then fails, and the zone's node is started again (no reboot).
--control splits before the zone goes."""

import time
from harness import CONTROL, accounts_under, key, say, until, verdict
from rig import Rig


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


c = Zoned(3).up()
payers = [c.open(next(accounts_under(it)), 1000) for it in "01"]
until(lambda: c.api(0, "GET", "/readyz")[0] == 200, 30, "not ready")
if CONTROL:
    c.split("")
    time.sleep(1)
c.kill(2)
time.sleep(12)
if not CONTROL:
    c.split("")
say("without the zone:", [pays(it, 5) for it in payers])
c.delay(-1)
c.start(2)
served = [pays(it, 30) for it in payers]
say(
    [
        (it["code"], it.get("advice"))
        for it in c.api(0, "GET", "/v1/status")[1]["findings"]
    ]
)
c.delay(0)
say("with the archive:", [pays(it, 15) for it in payers])
verdict(
    not all(served),
    f"with every node up and no archive, the halves serve within 30 s: {served}",
)
