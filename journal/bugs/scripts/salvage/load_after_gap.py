"""A refill and a load have finished. Later one shard is lost, and the healthy shard's files of that time are missing. After the salvage the operator
refills the cashiers, and loads other accounts. --control leaves the files. LOST is the lost shard. Harness: journal/bugs/scripts/salvage."""

import glob
import os
import time

from harness import CONTROL, Cluster, need, say, two_shards, verdict

flags = ["--retry-window", "2s"]
a = two_shards(flags)
time.sleep(11)
a.backup()
before, lost = (
    set(glob.glob(a.archive + "/history/date=*/*.parquet")),
    a.nodes_of(os.environ.get("LOST", "0")),
)
a.must("cashiers", "PNY", 10), a.must("load", 1000, "PNY", "--balance", 500)
a.destroy(*lost)
time.sleep(14)
for file in (
    [] if CONTROL else set(glob.glob(a.archive + "/history/date=*/*.parquet")) - before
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
    ("load", 1000, "PNY", "--first", 5000, "--balance", 500),
]:
    code, text = b.cli(*words, limit=75)
    say(words, code, text), codes.append(code)
verdict(any(codes), f"new refills and a new load end with {codes}")
