"""In the window: a card pays and is then frozen; a wallet pays and is then closed; a hold is opened and then released. The shard is lost.
The operator follows steps 4 to 6 of the guide, and a thief taps the card after each request. --control has no thief."""

from harness import (
    CONTROL,
    accounts_under,
    key,
    need,
    salvaged,
    say,
    two_shards,
    verdict,
)

a = two_shards()
ids = accounts_under("1")
card, wallet, holder = (a.open(next(ids), 500) for _ in range(3))
shop, heir = a.open(next(ids)), a.open(next(ids))
a.backup()
lost, k = a.nodes_of("1"), [key() for _ in range(5)]
steps = [
    ("card pays", lambda c: c.pay(card, shop, 100, k[0])),
    ("freeze", lambda c: c.cli("freeze", card)),
    ("wallet pays", lambda c: c.pay(wallet, shop, 400, k[1])),
    (
        "close",
        lambda c: c.final(
            "POST", f"/v1/accounts/{wallet}/close", {"sweep_to": str(heir)}, k[2]
        ),
    ),
    (
        "hold",
        lambda c: c.final(
            "POST",
            "/v1/holds",
            {"account": str(holder), "amount": 300, "expires_in_s": 86400},
            k[3],
        ),
    ),
    ("release", lambda c: c.final("DELETE", f"/v1/accounts/{holder}/holds/{k[3]}")),
]


def state(c):
    return {
        "shop": c.account(shop)["balance"],
        "heir": c.account(heir)["balance"],
        "holder's available": c.account(holder)["available"],
    }


for name, send in steps:
    say(name, send(a)[0])
before = state(a)
b, report = salvaged(a, lost, resumes=False)
need(b.account(shop)["balance"] == 0, "nothing was lost")
say("status while paused:", b.cli("status"))
with open(b.dir + "/confirmed.txt", "w") as confirmed:
    confirmed.write(f"{card} {k[0]}\n{wallet} {k[1]}\n{holder} {k[3]}\n")
say(b.must("resume", "--only", confirmed.name))
for name, send in [*steps, ("resume", lambda c: c.must("resume"))]:
    say(
        name,
        str(send(b))[:200],
        "The thief:",
        CONTROL or b.pay_once(card, shop, 1, k[4])[0],
    )
say(before, "->", state(b))
verdict(before != state(b), "the guide's order undoes confirmed requests")
