"""The only shard loses all three replicas. The salvage's backup gets the lowest cut, so `backups list` shows it before older ones, and
`prune` in a copy of the archive deletes it. --control leaves one replica."""

import time
from harness import CONTROL, DIR, Cluster, need, run, say, verdict

a = Cluster(4, ["--retry-window", "2s"]).up()
a.open(1, 100), a.open(2)
[a.backup() for _ in range(3)]
need(a.pay(1, 2, 70)[0] == 201, "no fare")
time.sleep(8)
lost = a.nodes_of("")[CONTROL:]
a.destroy(*lost)
code, report = a.salvage(lost)
need(code == 0, report)
listing = a.must("backups", "list")
say("The salvage made", report["name"] + "\n" + listing)
for i, how in enumerate(["-r"]):
    run(["cp", how, a.archive, f"{DIR}/copy{i}"])
    say(
        "prune in a copy:",
        a.cli("backups", "prune", "--keep", 1, "--from", f"{DIR}/copy{i}"),
    )
say("prune:", a.cli("backups", "prune", "--keep", 1))
verdict(
    report["name"] not in listing.splitlines()[-1],
    "the list's newest backup is " + listing.splitlines()[-1],
)
