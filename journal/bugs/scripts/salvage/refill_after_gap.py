"""A scheduled refill fails because a shard is lost. The healthy shard's files of that time are missing at the salvage. Later refills should succeed.
--control leaves the files, and --unrelated loses only earlier ones. LOST is the lost shard. Harness: journal/bugs/scripts/salvage."""

import glob
import os
import sys
import time

from harness import CONTROL, Cluster, need, say, two_shards, verdict


def files() -> set[str]:
    return set(glob.glob(a.archive + "/history/date=*/*.parquet"))


flags = ["--retry-window", "2s"]
a = two_shards(flags)
a.must("cashiers", "PNY", 10), a.must("load", 1000, "PNY", "--balance", 500)
time.sleep(12)
a.backup()
before, lost = files(), a.nodes_of(os.environ.get("LOST", "1"))
for account in range(1, 20):
    a.pay("reserve:PNY", account, 1)
time.sleep(12)
earlier = files()
a.destroy(*lost)
say(a.cli("cashiers", "PNY", 15))
time.sleep(14)
for file in (
    [] if CONTROL else (earlier if "--unrelated" in sys.argv else files()) - before
):
    os.remove(file)
code, report = a.salvage(lost)
need(code == 0, report)
say("files missing:", len(report["unreadable_files"]))
a.kill()
b = Cluster(3, flags).restore(
    report["name"],
    a,
    "--replace",
    a.id,
    "--stopped",
    a.id,
    "--nodes",
    "3",
    "--skip-history-check",
)
codes = []
for words in [
    ("cashiers", "PNY", 20),
    ("cashiers", "PNY", 30),
    ("cashiers", "PNY", 40),
    ("load", 1000, "PNY", "--first", 5000, "--balance", 500),
]:
    code, text = b.cli(*words, limit=75)
    say(words, code, text, b.account("reserve:PNY")["balance"]), codes.append(code)
verdict(any(codes), f"new refills and a new load end with {codes}")
