"""A frozen card's hold of 50 is captured with `up_to` 900, which pays 50. The capture is lost, and the hold ends before it is sent again.
--control: the hold is still open."""

from harness import (
    CONTROL,
    DIR,
    accounts_under,
    key,
    need,
    salvaged,
    two_shards,
    verdict,
)

a, ids, hold, capture = two_shards(), accounts_under("1"), key(), key()
card, shop = a.open(next(ids), 1000), a.open(next(ids))
need(
    a.final(
        "POST",
        "/v1/holds",
        {"account": str(card), "amount": 50, "expires_in_s": 3600},
        hold,
    )[0]
    == 201,
    "no hold",
)
a.must("freeze", card)
a.backup()
lost = a.nodes_of("1")
need(
    a.pay(card, shop, 900, capture, hold=hold, up_to=True)[1].get("amount") == 50,
    "no capture",
)
b, _ = salvaged(a, lost, resumes=False)
need(b.account(card)["balance"] == 1000, "nothing was lost")
with open(DIR + "/confirmed.txt", "w") as listed:
    listed.write(f"{card} {capture}\n")
b.must("resume", "--only", listed.name)
if not CONTROL:
    b.final("DELETE", f"/v1/accounts/{card}/holds/{hold}")
retry = b.pay(card, shop, 900, capture, hold=hold, up_to=True)
verdict(retry[1].get("amount") != 50, f"the capture gets {retry}")
