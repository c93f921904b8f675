"""Prints the microseconds that each kind of payment takes, alone and among many. `run` says how to start it.

Every answer is checked. A library is called through the driver of its tests, whose JSON counts in its time.
"""

import http.client
import itertools
import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Send = Callable[[list[Json]], list[Json]]

ROOT = Path(__file__).parents[2]
PROGRAM, NODES, TOKEN = sys.argv[1], os.environ["NODES"].split(), os.environ["PENNYRAIL_TOKEN"]
# How many calls are made at once, and how often.
ROUNDS = {1: 40, 1000: 3}
# These pay 5. The last refunds one payment many times, and the two before it many payments once.
KINDS = ["plain", "if_sequence", "up_to", "cap", "16 caps", "close", "refund", "partial", "same sale"]

numbers, payers, NOW = itertools.count(), itertools.count(101), time.time_ns() // 10**6
connection = http.client.HTTPSConnection(NODES[0].removeprefix("https://"))


def transfer(payer: object, payee: object, amount: int = 5, **terms: object) -> Json:
    key = f"{NOW >> 16:08x}-{NOW & 0xFFFF:04x}-7000-8000-{next(numbers):012x}"
    return {"id": key, "from": str(payer), "to": str(payee), "amount": amount, **terms}


def post(path: str, body: Json, **headers: str) -> Any:
    connection.request("POST", f"/v1/{path}", json.dumps(body), {"Authorization": f"Bearer {TOKEN}", **headers})
    return json.load(connection.getresponse())


def alone(call: Json) -> Json:
    return {field: value for field, value in call.items() if field != "id"}


def over_http(calls: list[Json]) -> list[Json]:
    if "closes" in calls[0]:
        bodies = [(f"accounts/{call['from']}/close", {"sweep_to": call["to"]}) for call in calls]
    elif len(calls) == 1:
        bodies = [("transfers", alone(calls[0]))]
    else:
        return [it.get("transfer", it) for it in post("transfers/batch", {"transfers": calls})["outcomes"]]
    return [post(*body, **{"Idempotency-Key": call["id"]}) for body, call in zip(bodies, calls, strict=True)]


def by_command(calls: list[Json]) -> list[Json]:
    [call] = calls
    words = ["pay", call["from"], call["to"], str(call["amount"])]
    for field in call.keys() - {"id", "from", "to", "amount"}:
        value = "{name}:{period}:{max}".format(**call[field]) if field == "cap" else call[field]
        words.append("--" + field.replace("_", "-") + ("" if value is True else f"={value}"))
    words = ["close", call["from"], "--sweep-to", call["to"]] if "closes" in call else words
    return [json.loads(subprocess.check_output([PROGRAM, *words, "--json", "--key", call["id"]]))]


def driver(*command: str | Path) -> Send:
    settings = json.dumps({"nodes": NODES, "token": TOKEN, "timeout_ms": 30_000})
    child = subprocess.Popen([*command, settings], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def spell(it: Json) -> list[object]:
        return ["close_account", it["id"], it["from"], it["to"]] if "closes" in it else ["transfer", it["id"], alone(it)]

    def send(calls: list[Json]) -> list[Json]:
        assert child.stdout
        print(json.dumps(list(map(spell, calls))), file=child.stdin, flush=True)
        return [outcome.get("value", outcome) for outcome in json.loads(child.stdout.readline())]

    return send


def cap(number: int) -> Json:
    return {"name": f"{number:032}", "period": 20270108, "max": 700}


def prepare(kind: str, count: int) -> list[Json]:
    pairs = [(next(payers), 1 + place % 100) for place in range(count)]
    if kind == "same sale":
        [sale] = over_http([transfer(*pairs[0], 5 * count)])
        return [transfer(sale["to"], sale["from"], refund_of=sale["id"], partial=True) for _ in pairs]
    if kind in ("refund", "partial"):
        sales, rule = over_http([transfer(*pair) for pair in pairs]), {"partial": True} if kind == "partial" else {}
        return [transfer(sale["to"], sale["from"], refund_of=sale["id"]) | rule for sale in sales]
    if kind == "16 caps":
        earlier = [transfer(*pair, cap=cap(number)) for pair in pairs for number in range(15)]
        for first in range(0, len(earlier), 1000):
            over_http(earlier[first : first + 1000])
    rules: dict[str, Json] = {
        "plain": {},
        "if_sequence": {"if_sequence": 1},
        "up_to": {"up_to": True},
        "close": {"closes": True},
    }
    return [transfer(*pair) | rules.get(kind, {"cap": cap(15)}) for pair in pairs]


def measure(send: Send, kind: str, count: int) -> float:
    calls = prepare(kind, count)
    began = time.perf_counter()
    answers = send(calls)
    took = time.perf_counter() - began
    wrong = [answer for answer in answers if answer.get("amount") != 5 and not answer.get("swept")]
    assert len(answers) == count and not wrong, (kind, len(wrong), wrong[:1])
    return took * 1e6 / count


python = [ROOT / "target/clients/python/bin/python", ROOT / "clients/python/tests/driver.py"]
interfaces: dict[str, Send] = {
    "rust": driver(Path(PROGRAM).parent / "examples/library_driver"),
    "http": over_http,
    "threads": driver(*python),
    "asyncio": driver(*python, "--asyncio"),
    "node": driver("node", ROOT / "target/clients/node/driver.mjs"),
    "command": by_command,
}
print(" " * 13, *(f"{kind:>11}" for kind in KINDS))
for name, (count, rounds) in itertools.product(sys.argv[2:] or interfaces, ROUNDS.items()):
    if name != "command" or count == 1:
        times = [[measure(interfaces[name], kind, count) for kind in KINDS] for _ in range(rounds)]
        print(f"{name:8}{count:5}", *(f"{statistics.median(it):11.0f}" for it in zip(*times, strict=True)), flush=True)
