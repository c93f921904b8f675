"""A payer's shard is lost whole, with the shop's. Only a larger fee's credit survives, in a file, and the sweep of a closing.
The shop must have its money and be able to refund it, and each retry must be a replay. --control loses nothing."""

import time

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

a = two_shards(["--retry-window", "2s"])
near, sale, end = accounts_under("1"), key(), key()
payer, wallet, shop, bank = (
    a.open(next(near), 500),
    a.open(next(near), 50),
    a.open(next(near)),
    a.open(next(accounts_under("0"))),
)
a.backup()
lost = a.nodes_of("1")
requests = [
    lambda c: c.pay(payer, shop, 2, sale, fees=[{"to": str(bank), "amount": 9}]),
    lambda c: c.final(
        "POST", f"/v1/accounts/{wallet}/close", {"sweep_to": str(bank)}, end
    ),
]
first = [send(a)[0] for send in requests]
until(lambda: a.account(bank)["balance"] == 59, 5, "not settled")
CONTROL and a.backup()
a.kill(*lost)
time.sleep(8)
a.start(*lost, program="true")
b, report = salvaged(a, lost)
need(CONTROL or len(report["rebuilt"]) == 2, report)
seen = [
    b.account(shop)["balance"],
    b.pay(shop, payer, 2, refund_of=sale)[0],
    *(send(b)[0] for send in requests),
    b.account(wallet).get("closed"),
]
say("The bank's statement:", b.statement(bank))
verdict(
    seen != [2, 201, *first, True],
    f"the shop's balance, its refund, the retries and the closure are {seen}",
)
