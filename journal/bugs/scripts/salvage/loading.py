"""A salvage ends a restored cluster in which no shard has lost any replica, because its shards are still loading. The control waits for the load."""

import re
import time

from harness import CONTROL, Cluster, need, say, until, verdict

a = Cluster(3).up()
a.open(1001, 500)
name = a.backup()
a.kill()
b = Cluster(6)
code, text = b.init(
    "--restore",
    name,
    "--from",
    a.archive,
    "--replace",
    a.id,
    "--stopped",
    a.id,
    "--nodes",
    "6",
)
need(code == 0, text)
b.start(0, 1, 2, 3, 4)
until(lambda: len(re.findall(r"^n\d ", b.cli("nodes")[1], re.M)) == 5, 10, "no join")
if CONTROL:
    b.start(5)
    until(lambda: b.cli("audit")[0] == 0, 60, "no load")
    b.well()
time.sleep(1)
say(b.cli("nodes")[1])
b.destroy(4)
code, report = b.cli("salvage", "--lost", "n4", "--timeout", "2s")
say(code, report)
answer = b.api("GET", "/v1/accounts/1001")
say(answer)
verdict(
    "changed nothing" not in report,
    "one node of five was lost, and the salvage ended the cluster",
)
