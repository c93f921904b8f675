"""Shard 1 is paused and healthy. Shard 0, which was never paused, loses its majority. --control leaves it up."""

from harness import (
    CONTROL,
    accounts_under,
    key,
    salvaged,
    say,
    two_shards,
    until,
    verdict,
)

a = two_shards()
ids = accounts_under("1")
payer, shop = a.open(next(ids), 5000), a.open(next(ids))
a.backup()
b, report = salvaged(a, a.nodes_of("1"), count=6)
until(
    lambda: len(set(b.nodes_of("0")) - set(b.nodes_of("1"))) >= 2,
    30,
    "the shards share their nodes",
)
CONTROL or b.kill(*list(set(b.nodes_of("0")) - set(b.nodes_of("1")))[:2])
say(b.cli("resume"))
got = b.api(
    "POST",
    "/v1/transfers",
    {"from": str(payer), "to": str(shop), "amount": 1},
    {"Idempotency-Key": key()},
)
verdict(got[0] != 201, f"a healthy shard cannot be resumed: {got[0]}")
