"""A capped fare and a freeze are lost with their shard, and the fare's credit survives. After the salvage, the frozen card must not pay, and the
cap must count the fare once. With --forgotten the shard has forgotten the rebuilt debit when it is sent again."""

import sys
import time

from harness import Cluster, accounts_under, key, need, say, until, verdict

flags = ["--retry-window", "2s"] if "--forgotten" in sys.argv else []
a = Cluster(6, flags).up().split("").well()
lost_ids = accounts_under("1")
rider, card, shop = (
    a.open(next(lost_ids), 500),
    a.open(next(lost_ids), 500),
    a.open(next(accounts_under("0"))),
)
a.backup()
lost, fare, cap = a.nodes_of("1"), key(), {"name": "day", "period": 1, "max": 100}
a.must("freeze", card)
need(a.pay(rider, shop, 40, fare, cap=cap)[1]["status"] == "settled", "no fare")
a.destroy(*lost)
code, report = a.salvage(lost)
need(code == 0 and report["rebuilt"], report)
a.kill()
b = Cluster(3, flags)
need(
    b.init(
        "--restore",
        report["name"],
        "--from",
        a.archive,
        "--replace",
        a.id,
        "--stopped",
        a.id,
    )[0]
    == 0,
    "no restore",
)
b.start()
until(lambda: b.cli("audit")[0] == 0, 90, "no audit")
tap = b.api(
    "POST",
    "/v1/transfers",
    {"from": str(card), "to": str(shop), "amount": 1},
    {"Idempotency-Key": key()},
)
say("The frozen card's tap:", tap)
time.sleep(15 if flags else 0)
retries = [b.pay(rider, shop, 40, fare, cap=cap)[0] for _ in range(3)]
b.cli("resume")
fares = [b.pay(rider, shop, amount, cap=cap)[0] for amount in (61, 60)]
verdict(
    tap[0] == 201 or retries != [201] * 3 or fares != [422, 201],
    f"tap {tap[0]}, retries {retries}, fares {fares}",
)
