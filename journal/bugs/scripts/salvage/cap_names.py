"""A payer has paid under 15 names of caps. Its first payment under a 16th is rebuilt, and sent again. --control has 14."""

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
payer, shop = a.open(next(accounts_under("1")), 5000), a.open(next(accounts_under("0")))


def cap(name):
    return {"name": name, "period": 1, "max": 100}


for it in range(14 if CONTROL else 15):
    a.pay(payer, shop, 1, cap=cap(f"c{it}"))
a.backup()
lost, id = a.nodes_of("1"), key()
need(a.pay(payer, shop, 40, id, cap=cap("fares"))[1]["status"] == "settled", "no fare")
b, report = salvaged(a, lost)
need(
    report["rebuilt"] and b.pay(payer, shop, 40, id, cap=cap("fares"))[0] == 201,
    "no replay",
)
b.must("resume")
got = b.pay(payer, shop, 10, cap=cap("fares"))
say("A fare of 10:", got[0], got[1].get("code"))
if got[0] != 201:
    say(
        b.cli("clear-cap", payer, "c0"),
        "Then 100 more under that cap of 100:",
        b.pay(payer, shop, 100, cap=cap("fares"))[0],
    )
verdict(got[0] != 201, "the hidden name took the place of the cap that it was to count")
