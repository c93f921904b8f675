"""A first salvage lacks the file with a shop's credit, sees only the fee's, and rightly leaves that key undecided. The file is then put back.
A second salvage, which lacks no file, forgets that: it rebuilds the payment from the fee's credit, and credits the shop again.
The restored cluster still remembers the fee's credit. With --unscheduled it has forgotten it, and has no backup of its own (shows only in some runs).
--control hides no file."""

import glob
import os
import sys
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
    until,
    verdict,
)

flags = ["--retry-window", "10s"]
a = Cluster(9, flags).up().split("", "0").well()
until(
    lambda: (
        len(set(a.nodes_of("00")) & set(a.nodes_of("1") + a.nodes_of("01")[:2])) < 2
    ),
    30,
    "the shards share nodes",
)
rider, shop, bank = (
    a.open(next(accounts_under("1")), 500),
    a.open(next(accounts_under("00"))),
    a.open(next(accounts_under("01"))),
)
"--unscheduled" not in sys.argv or a.must("policy", "--backup-every", "never")
a.backup()
lost, fare = sorted(set(a.nodes_of("1") + a.nodes_of("01")[:2])), key()
time.sleep(12)


def files() -> set[str]:
    return set(glob.glob(a.archive + "/history/date*/*.parquet"))


need(
    a.pay(rider, shop, 1, fees=[{"to": str(bank), "amount": 1}])[0] == 201,
    "no first fare",
)  # An idle shard archives at once.
time.sleep(0.4)
before = files()
need(
    a.pay(rider, shop, 70, fare, fees=[{"to": str(bank), "amount": 2}])[1].get("status")
    == "settled",
    "no fare",
)
time.sleep(0.15)
a.destroy(*lost)
time.sleep(25)
hidden = [] if CONTROL else files() - before
[os.rename(it, f"{DIR}/{os.path.basename(it)}") for it in hidden]
code, report = a.salvage(lost)
need(code == 0, report)
say("first:", report)
a.kill()
b = Cluster(
    6, ["--retry-window", "5min"] if "--unscheduled" not in sys.argv else flags
).restore(
    report["name"],
    a,
    "--replace",
    a.id,
    "--stopped",
    a.id,
    "--nodes",
    "6",
    "--skip-history-check",
)
[os.rename(f"{DIR}/{os.path.basename(it)}", it) for it in hidden]
if "--backup" in sys.argv:
    time.sleep(15), b.backup()
time.sleep(20)
say(
    "shop",
    b.account(shop)["balance"],
    "rider",
    b.account(rider)["balance"],
    b.must("backups", "list"),
)
c, report = salvaged(b, b.nodes_of("1")[:2])
say("second:", report)
entries = [it for it in c.statement(shop) if it["transfer"] == fare]
verdict(
    len(entries) != 1,
    f"one payment has credited the shop {len(entries)} times: {entries}",
)
