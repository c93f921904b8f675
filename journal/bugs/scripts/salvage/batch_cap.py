"""A batch of 400 payments of 1 fills a cap of 400. The payer's shard is lost, and all are rebuilt. Each is sent again, one at a time, in
its first order (by the `sequence` of its first answer), as the guide says. --control has 50 payments."""

from harness import (
    CONTROL,
    accounts_under,
    key,
    need,
    salvaged,
    say,
    two_shards,
    until,
    verdict,
)

n = 50 if CONTROL else 400
a = two_shards()
payer, shop = a.open(next(accounts_under("1")), 5000), a.open(next(accounts_under("0")))
a.pay(payer, shop, 1)
a.backup()
lost, cap = a.nodes_of("1"), {"name": "day", "period": 1, "max": n}
batch = [
    {"id": key(), "from": str(payer), "to": str(shop), "amount": 1, "cap": cap}
    for _ in range(n)
]
outcomes = a.api("POST", "/v1/transfers/batch", {"transfers": batch})[1]["outcomes"]
need(all(it["status"] == 201 for it in outcomes), outcomes[:2])
until(lambda: a.account(shop)["balance"] == n + 1, 5, "not settled")
b, report = salvaged(a, lost)
need(len(report["rebuilt"]) == n, "not all were rebuilt")
for it in sorted(outcomes, key=lambda it: it["transfer"]["sequence"]):
    need(b.pay(payer, shop, 1, it["id"], cap=cap)[0] == 201, "no replay")
b.must("resume")
got = b.pay(payer, shop, n, cap=cap, up_to=True)
say(
    "A new payment under the full cap:",
    got,
    "Paid under it:",
    b.account(shop)["balance"] - 1,
    "of",
    n,
)
verdict(got[0] == 201, "the cap is exceeded")
