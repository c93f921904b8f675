"""A token with --max-amount 10 may neither release nor capture a hold of 400. After a salvage it repeats a rebuilt fare of 5 with
"hold": KEY, and so releases each of the payer's holds, after `resume` too. --control backs the fare up, so it is not rebuilt.
"""

import time
from harness import (
    CONTROL,
    accounts_under,
    key,
    need,
    salvaged,
    say,
    secure,
    two_shards,
    verdict,
)

secure()
a = two_shards()
rider, shop = a.open(next(accounts_under("1")), 805), a.open(next(accounts_under("0")))
gate = a.must("token", "create", "gate", "--scopes", "pay", "--max-amount", 10).split()[
    -1
]
holds, fare = [key(), key()], key()
for hold in holds:
    need(
        a.final(
            "POST",
            "/v1/holds",
            {"account": str(rider), "amount": 400, "expires_in_s": 3600},
            hold,
        )[0]
        == 201,
        "no hold",
    )
a.backup()
lost = a.nodes_of("1")
time.sleep(8)
admin, a.token = a.token, gate
need(a.pay(rider, shop, 5, fare)[1].get("status") == "settled", "no fare")
a.token = admin
CONTROL and a.backup()
b, report = salvaged(a, lost)
need(CONTROL or len(report["rebuilt"]) == 1, report)
say("available after resume:", b.account(rider)["available"])
b.token = gate
for hold in holds:
    say(
        "release:",
        b.final("DELETE", f"/v1/accounts/{rider}/holds/{hold}")[0],
        "capture:",
        b.pay(rider, shop, 5, hold=hold)[0],
        "the fare's key with that hold:",
        b.pay(rider, shop, 5, fare, hold=hold)[0],
    )
spent = b.pay(rider, shop, 10)[0]
b.token = admin
capture = b.pay(rider, shop, 400, hold=holds[0])
verdict(
    capture[0] != 201,
    f"a payment from the held money gets {spent}, and the true capture {capture[0]} {capture[1].get('code')}",
)
