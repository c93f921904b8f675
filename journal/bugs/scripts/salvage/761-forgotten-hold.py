"""A hold is opened, and captured after the retry window, as at the end of a ride. The shard is lost with the capture, and the hold expires
during the salvage. The operator follows steps 4 to 6 of the guide. Default settings, so it takes about three minutes; --quick has a window of 2 s.
--control: the window is so long that the shard still remembers the opening."""

import sys
import time

from harness import (
    CONTROL,
    DIR,
    accounts_under,
    key,
    need,
    salvaged,
    say,
    two_shards,
    until,
    verdict,
)

QUICK = "--quick" in sys.argv
flags, ride = (
    ["--retry-window", "1h"] if CONTROL else ["--retry-window", "2s"] if QUICK else [],
    20 if QUICK else 90,
)
a, ids = two_shards(flags), accounts_under("1")
card, shop = a.open(next(ids), 1000), a.open(next(ids))
hold, fare, opening = (
    key(),
    None,
    {"account": str(card), "amount": 400, "expires_in_s": ride + 10},
)
need(a.final("POST", "/v1/holds", opening, hold)[0] == 201, "no hold")
time.sleep(ride)
a.backup()
lost, fare = a.nodes_of("1"), key()
need(a.pay(card, shop, 300, fare, hold=hold)[0] == 201, "no capture")
b, report = salvaged(a, lost, flags, resumes=False)
need(b.account(shop)["balance"] == 0, "nothing was lost")
until(lambda: b.account(card)["available"] == 1000, 150, "the hold did not expire")
with open(DIR + "/confirmed.txt", "w") as listed:
    listed.write(f"{card} {hold}\n{card} {fare}\n")
for _ in range(3):
    b.must("resume", "--only", DIR + "/confirmed.txt")
    say("the hold again:", b.final("POST", "/v1/holds", opening, hold)[0])
    say("the capture again:", b.pay(card, shop, 300, fare, hold=hold))
    time.sleep(1)
b.must("resume")
status, answer = b.pay(card, shop, 300, fare, hold=hold)
verdict(
    status != 201,
    f"the confirmed, listed capture ends as {status} {answer.get('code')}; the shop has {b.account(shop)['balance']}",
)
