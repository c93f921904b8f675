"""A cluster founded with 5 replicas is partitioned during `policy --replicas 3`. A later change of another field outbids that order.
Imports journal/bugs/scripts/core/harness.py (put that folder in PYTHONPATH). With --control the later change names 3 replicas again."""

import os
import shutil
import sys
import threading
import time
from collections.abc import Iterable

from harness import CONTROL, Cluster, key, need, say, until, verdict

c = Cluster(10).up("--replicas", "5")


def shards(node: int) -> list:
    return c.api(node, "GET", "/v1/shards")[1].get("shards", [])


until(lambda: c.cli("split", "")[0] == 0, 30, "no split")
until(
    lambda: len(shards(0)) == 2 and c.api(0, "GET", "/readyz")[0] == 200, 90, "no split"
)
need(
    c.cli("load", "1000000", "PNY", "--first", "1000", "--balance", "100000")[0] == 0,
    "no load",
)
time.sleep(3)
(first, first_voters), (second, second_voters) = [
    (int(s["leader"][1:]), {int(n[1:]) for n in s["replicas"]}) for s in shards(0)
]
# The small side has the first shard's leader, and most of the second shard.
small = {
    first,
    *sorted(
        second_voters, key=lambda n: (n in first_voters and n != first, n != second)
    )[:3],
}
large = sorted(set(range(10)) - small)
need(len(first_voters - small) >= 3, "no such partition")


def mix(w: int) -> int:
    w = (w + 0x9E3779B97F4A7C15) % 2**64
    w = (w ^ w >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    w = (w ^ w >> 27) * 0x94D049BB133111EB % 2**64
    return w ^ w >> 31


pair = [a for a in range(1000, 1040) if mix(mix(0) ^ a) >> 63][:2]


def these(nodes: Iterable[int]) -> dict:
    return {"These": [c.addr(n) for n in nodes]}


def version(node: int) -> int:
    return c.api(node, "GET", "/v1/policy/version")[1].get("version")


def set_faults(nodes: Iterable[int], **faults: object) -> None:
    threads = [
        threading.Thread(target=c.faults, args=[n], kwargs=faults) for n in nodes
    ]
    [it.start() for it in threads], [it.join() for it in threads]


# The delay only widens the moment between the order's two rounds, in which the network must part.
delay, path = {"secs": 0, "nanos": 150_000_000}, f"/v1/policy?version={version(first)}"
set_faults(large, delay={"secs": 0, "nanos": 70_000_000}), time.sleep(0.2)
set_faults(large, delay=delay), time.sleep(0.2)
order = threading.Thread(
    target=lambda: say("replicas 3:", c.api(first, "PATCH", path, {"replicas": 3})[0])
)
order.start()
time.sleep(float(os.environ.get("AFTER", 0.07)))
set_faults(large, delay=delay, deaf_to=these(small), deaf_to_clients=True)
time.sleep(0.3)
set_faults(small, deaf_to=these(large))
order.join()
say(
    "shrinking:",
    [
        line.split("INFO ")[1][:90]
        for n in small
        for line in open(f"{c.dir}/n{n}.log")
        if "retire" in line
    ],
)
set_faults(small, deaf_to=these(large), deaf_to_clients=True)
set_faults(large, deaf_to=these(small))
later = {"min_nodes": 4, **({"replicas": 3} if CONTROL else {})}
until(
    lambda: (
        c.api(large[0], "PATCH", f"/v1/policy?version={version(large[0])}", later)[0]
        == 200
    ),
    30,
    "no later order",
)
say("confirmed on the large side:", later)
set_faults(range(10))
say("the network is whole")
if "--power-cut" in sys.argv:
    time.sleep(1.5)
    c.kill()
    for n in range(10):
        shutil.rmtree(c.witness(n)), os.mkdir(c.witness(n))
    c.start()
    until(
        lambda: all(c.api(n, "GET", "/healthz")[0] == 200 for n in range(10)),
        60,
        "no start",
    )
    time.sleep(5)
end, worst, refusals = time.time() + 10, 0, set()
while time.time() < end:
    began, id = time.time(), key()
    while (answer := c.pay(first, *pair, 1, id))[0] != 201 and time.time() < began + 30:
        refusals.add(answer[1].get("detail"))
    worst = max(worst, time.time() - began)
    time.sleep(0.02)
say(
    refusals,
    *sorted(
        "\n" + line[11:150].strip()
        for n in range(10)
        for line in open(f"{c.dir}/n{n}.log")
        if "decided" in line and "shard=1*" in line
    ),
)
say([it["code"] for it in c.api(first, "GET", "/v1/status")[1].get("findings", [])])
verdict(
    worst > 2,
    f"with every node up and connected, a payment within the second shard waited {worst:.1f} s",
)
