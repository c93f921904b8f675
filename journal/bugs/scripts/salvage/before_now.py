"""A consumer from `now` rewinds after a salvage, and gets payments from before its first request.
--control: the latest backup is taken after those payments."""

import json
import subprocess
import time

from harness import (
    BIN,
    CONTROL,
    DIR,
    ENV,
    Cluster,
    accounts_under,
    key,
    salvaged,
    two_shards,
    verdict,
)


def consume(cluster: Cluster, name: str, *flags: str) -> set[str]:
    with open(f"{DIR}/{name}.jsonl", "a") as out:
        command = [
            BIN,
            "changes",
            "--node",
            cluster.addr(0),
            "--cursor-file",
            f"{DIR}/{name}.cursor",
            *flags,
        ]
        subprocess.run(command, stdout=out, env=ENV, check=True)
    return {
        it["id"] for it in map(json.loads, open(out.name)) if it.get("transfer") in keys
    }


c, keys = two_shards(), []
rider, shop = (
    c.open(next(accounts_under("0")), 10_000),
    c.open(next(accounts_under("1"))),
)
c.backup()
for _ in range(20):
    keys.append(key())
    c.pay(rider, shop, 100, keys[-1])
time.sleep(25)
if CONTROL:
    c.backup()
consume(c, "new", "--cursor", "now")
seen = consume(c, "retired")
c.pay(rider, shop, 1)
consume(c, "new")
d, report = salvaged(c, c.nodes_of("0"))
early = consume(d, "new", "--rewind")
verdict(
    early,
    f"it got {len(early)} events from before its start; {len(early - seen)} have other ids than its predecessor saw",
)
