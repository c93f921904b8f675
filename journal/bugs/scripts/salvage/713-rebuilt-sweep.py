"""A closed card is credited, and swept again. That sweep is lost, and is rebuilt from its credit.
--control: a backup has the sweep."""

from harness import CONTROL, accounts_under, key, need, salvaged, two_shards, verdict

a = two_shards()
card, shop = a.open(next(accounts_under("1")), 100), a.open(next(accounts_under("0")))
close, second = ("POST", f"/v1/accounts/{card}/close", {"sweep_to": str(shop)}), key()
need(a.final(*close, key())[0] == 201 and a.pay(shop, card, 30)[0] == 201, "no closing")
a.backup()
lost = a.nodes_of("1")
need(a.final(*close, second)[1].get("swept") == 30, "no second sweep")
if CONTROL:
    a.backup()
b, report = salvaged(a, lost)
need(CONTROL or len(report["rebuilt"]) == 1, report)
entry, retry = b.statement(card)[-1], b.final(*close, second)
verdict(
    not entry.get("closes") or retry[1].get("swept") != 30,
    f"the closed card's last entry is {entry}, and its retry gets {retry}",
)
