"""After a salvage, shard 0 is paused and shard 1 is well. A Rust caller with a default token (10,000 a second) sends 8,000 payments a second
for shard 0 and 1,000 for shard 1. CALLER is a program that makes those calls for each line of JSON, built on the library under test.
--control runs `pennyrail resume` first. --dead measures with the shard dead, before the salvage."""

import json
import os
import subprocess
import sys

from harness import (
    CONTROL,
    ENV,
    Cluster,
    bits,
    children,
    need,
    say,
    secure,
    two_shards,
    verdict,
)

secure()
c = two_shards()
c.must("load", 1000, "PNY", "--balance", 10**6)
token = c.final("POST", "/v1/tokens", {"name": "gate", "scopes": ["pay"]})[1]["token"]
paused, well = ([str(a) for a in range(1, 1001) if bits(a)[0] == b] for b in "01")
lost = [n for n in c.nodes_of("0") if n not in c.nodes_of("1")][:2]
c.destroy(*lost)
if "--dead" not in sys.argv:
    code, report = c.salvage(lost)
    need(code == 0, report), c.kill()
    c = Cluster(3).restore(report["name"], c, resumes=False)
    # The rate is counted at each node, so nodes must lead shards of both kinds.
    c.split("0", "1", "10", "11", "00").well()
if CONTROL:
    c.must("resume")
p = subprocess.Popen(
    [os.environ["CALLER"], *map(c.addr, c.procs)],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
    env={**ENV, "PENNYRAIL_TOKEN": token},
)
children.append(p)
for number, payers, rate in [(0, paused, 8000), (1, well, 1000)]:
    print(
        json.dumps(
            {
                "number": number,
                "do": "steady",
                "client": "a",
                "payers": payers,
                "rate": rate,
                "seconds": 12,
            }
        ),
        file=p.stdin,
        flush=True,
    )
healthy = {
    it["number"]: it["result"]
    for it in [json.loads(p.stdout.readline()) for _ in range(2)]
}[1]
for second in healthy:
    say(second)
say("leaders", {prefix: it.get("leader") for prefix, it in c.shards().items()})
slow = sum(it["over_1s"] for it in healthy)
verdict(slow > 600, f"{slow} of 12,000 payments of the healthy shard took over 1 s")
