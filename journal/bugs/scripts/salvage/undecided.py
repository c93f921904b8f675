"""The payers' shard is lost whole, and the healthy shard's file with their credits is missing. --control leaves the file.
It judges the undecided keys (bug 555), and a consumer of the feed that had read that file's events (bug 557)."""

import glob
import json
import os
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
    need,
    say,
    two_shards,
    verdict,
)

c, one, zero = (
    two_shards(["--retry-window", "2s"]),
    accounts_under("1"),
    accounts_under("0"),
)
payer, merchant, shop, rider = (
    c.open(next(one), 1000),
    c.open(next(one), 1000),
    c.open(next(zero)),
    c.open(next(zero), 100),
)


def files() -> set[str]:
    return set(glob.glob(c.archive + "/history/date=*/*.parquet"))


def consume(cluster: Cluster, *flags: str) -> list[dict]:
    with open(DIR + "/events", "a+") as out:
        words = [
            BIN,
            "changes",
            "--node",
            cluster.addr(0),
            "--cursor-file",
            DIR + "/cursor",
            *flags,
        ]
        say(
            subprocess.run(
                words,
                stdout=out,
                stderr=subprocess.PIPE,
                text=True,
                env=ENV,
                timeout=90,
            ).stderr
        )
        out.seek(0)
        return list(map(json.loads, out))


purchase, sale = key(), key()
c.pay(rider, merchant, 100, purchase)
time.sleep(7)
c.backup()
before, lost = files(), c.nodes_of("1")
need(
    c.pay(payer, shop, 100, sale)[0]
    == c.pay(merchant, rider, 100, refund_of=purchase)[0]
    == 201,
    "no payment",
)
healthy = [it for it in consume(c) if it["account"] in (str(shop), str(rider))]
c.destroy(*lost)
time.sleep(12)
for file in [] if CONTROL else files() - before:
    os.remove(file)
code, report = c.salvage(lost)
need(code == 0, report)
c.kill()
d = Cluster(3).restore(
    report["name"],
    c,
    "--replace",
    c.id,
    "--stopped",
    c.id,
    "--nodes",
    "3",
    "--skip-history-check",
)
time.sleep(5)
answers = [
    d.pay_once(payer, shop, 100, sale),
    d.api("GET", f"/v1/accounts/{payer}/transfers/{sale}"),
    d.pay_once(shop, payer, 100, key(), refund_of=sale),
    d.pay_once(merchant, rider, 100, key(), refund_of=purchase),
]
say(*answers)
opened = {str(d.open(next(ids))) for ids in (zero, one) for _ in range(20)}
events = consume(d, "--rewind")
missed = [
    *(it for it in healthy if events.count(it) != 1),
    *(opened - {it["account"] for it in events}),
]
statuses = [status for status, _ in answers]
verdict(
    missed or statuses != ([201, 200, 201, 422] if CONTROL else [409] * 4),
    f"{statuses}, and {len(missed)} events missed",
)
