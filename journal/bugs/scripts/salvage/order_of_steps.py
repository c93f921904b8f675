"""In the window: a card pays and is then frozen; a wallet pays and is then closed; a hold is opened and then released. The shard is lost.
The operator follows steps 4 and 5 of the guide. --control resumes first and sends all in the first order, as the guide said before."""

from harness import CONTROL, accounts_under, key, need, salvaged, say, two_shards, verdict

a = two_shards()
ids = accounts_under("1")
card, wallet, holder = (a.open(next(ids), 500) for _ in range(3))
shop, heir = a.open(next(ids)), a.open(next(ids))
a.backup()
lost, k = a.nodes_of("1"), [key() for _ in range(4)]
steps = [
    (5, "card pays", lambda c: c.pay(card, shop, 100, k[0])),
    (4, "freeze", lambda c: c.cli("freeze", card)),
    (5, "wallet pays", lambda c: c.pay(wallet, shop, 400, k[1])),
    (4, "close", lambda c: c.final("POST", f"/v1/accounts/{wallet}/close", {"sweep_to": str(heir)}, k[2])),
    (5, "hold", lambda c: c.final("POST", "/v1/holds", {"account": str(holder), "amount": 300, "expires_in_s": 86400}, k[3])),
    (4, "release", lambda c: c.final("DELETE", f"/v1/accounts/{holder}/holds/{k[3]}")),
]


def state(c):
    return {"shop": c.account(shop)["balance"], "heir": c.account(heir)["balance"], "holder's available": c.account(holder)["available"]}


for _, name, send in steps:
    say(name, send(a)[0])
before = state(a)
b, report = salvaged(a, lost)
need(b.account(shop)["balance"] == 0, "nothing was lost")
say("status while paused:", b.cli("status"))
resume = (4.5, "resume", lambda c: c.cli("resume"))
for _, name, send in [resume] + steps if CONTROL else sorted(steps + [resume], key=lambda it: it[0]):
    say(name, str(send(b))[:200])
say(before, "->", state(b))
verdict(before != state(b), "the guide's order undoes confirmed requests")
