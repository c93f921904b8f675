"""After a salvage, shard 0 is paused and shard 1 is well. A gate with a default token sends one node 250 plain HTTPS payments a second for shard 0,
over a pool of connections, and never retries. Other gates with that token connect for 10 payments a second within shard 1.
 --control runs `pennyrail resume` first. --dead measures with shard 0 dead, before the salvage."""

import collections
import http.client
import json
import random
import sys
import threading
import time

from harness import (
    CONTROL,
    SECURE,
    bits,
    call,
    key,
    salvaged,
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
if "--dead" in sys.argv:
    c.destroy(*lost), c.api("GET", f"/v1/accounts/{paused[0]}", at=min(c.procs))
else:
    c, _ = salvaged(c, lost, resumes=False)
if CONTROL:
    c.must("resume")
port, idle, answers = c.ports[min(c.procs)][1], collections.deque(), []


def headers():
    return {"Authorization": "Bearer " + token, "Idempotency-Key": key()}


def body(payers):
    return {"from": random.choice(payers), "to": well[0], "amount": 1}


def pooled():
    try:
        connection = idle.pop()
    except IndexError:
        connection = http.client.HTTPSConnection(
            "127.0.0.1", port, timeout=15, context=SECURE["context"]
        )
    try:
        connection.request("POST", "/v1/transfers", json.dumps(body(paused)), headers())
        connection.getresponse().read()
        idle.append(connection)
    except (OSError, http.client.HTTPException):
        connection.close()


began = time.time()
for i in range(3750):
    time.sleep(max(0, began + i / 250 - time.time()))
    threading.Thread(target=pooled, daemon=True).start()
    if i % 25 == 0:
        threading.Thread(
            target=lambda: answers.append(
                call(port, "POST", "/v1/transfers", body(well[1:]), headers())[0]
            )
        ).start()
time.sleep(2)
verdict(
    answers.count(201) < 145,
    f"the answers to 150 payments within the healthy shard: {dict(collections.Counter(answers))}",
)
