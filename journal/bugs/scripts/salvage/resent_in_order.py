"""Each card has two or three confirmed requests in the window. Its shard is lost, and the operator follows steps 4 to 6 of the guide.
--control: the later payment goes to a shop in the same shard, so it is not rebuilt."""

import time

from harness import (
    CONTROL,
    DIR,
    Cluster,
    accounts_under,
    key,
    need,
    salvaged,
    say,
    two_shards,
    verdict,
)

a, ids = two_shards(), accounts_under("1")
card, parent, seq, capped, holder, closer, brief = (
    a.open(next(ids), it) for it in (100, 100, 500, 1000, 800, 500, 100)
)
near, far = a.open(next(ids)), a.open(next(ids if CONTROL else accounts_under("0")))
a.backup()
lost, steps = a.nodes_of("1"), []


def send(c: Cluster, path: str, body: dict, id: str) -> tuple:
    status, answer = c.final("POST", path, body, id)
    return status, answer.get("code"), answer.get("amount", answer.get("swept"))


def confirm(payer: int, path: str, body: dict) -> None:
    request = (path, body, key())
    steps.append((payer, request, send(a, *request)))


def pay(payer: int, payee: int, amount: int, **terms: object) -> None:
    confirm(
        payer,
        "/v1/transfers",
        {"from": str(payer), "to": str(payee), "amount": amount, **terms},
    )


send(a, "/v1/holds", {"account": str(brief), "amount": 100, "expires_in_s": 1}, key())
time.sleep(1.2)
pay(brief, near, 100)
pay(card, near, 100), pay(parent, card, 100), pay(card, far, 100)
pay(seq, near, 10, if_sequence=1), pay(seq, far, 10, if_sequence=2)
cap = {"name": "fares", "period": 1, "max": 400}
pay(capped, near, 280, cap=cap, up_to=True)
pay(capped, far, 280, cap=cap, up_to=True, fees=[{"to": str(near), "amount": 70}])
confirm(
    holder, "/v1/holds", {"account": str(holder), "amount": 400, "expires_in_s": 9999}
)
hold = steps[-1][1][2]
pay(holder, near, 100, hold=hold), pay(holder, far, 400)
(
    pay(closer, near, 400),
    confirm(closer, f"/v1/accounts/{closer}/close", {"sweep_to": str(far)}),
)
need(all(first[0] == 201 for *_, first in steps), steps)
accounts = [near, far, *(payer for payer, *_ in steps)]
balances = [a.account(it)["balance"] for it in accounts]

b, report = salvaged(a, lost, resumes=False)
need(b.account(near)["balance"] < 100, "nothing was lost")
with open(DIR + "/confirmed.txt", "w") as listed:
    listed.writelines(f"{payer} {request[2]}\n" for payer, request, _ in steps)
b.must("resume", "--only", DIR + "/confirmed.txt")
for _ in range(2):
    waiting = set()
    for payer, request, _ in steps:
        if payer not in waiting and send(b, *request)[0] == 409:
            waiting.add(payer)
b.must("resume")
changed = [
    (request, first, later)
    for _, request, first in steps
    if (later := send(b, *request)) != first
]
say(len(report["rebuilt"]), "rebuilt; changed:", changed)
verdict(
    changed or balances != [b.account(it)["balance"] for it in accounts],
    "confirmed requests are rejected for good",
)
