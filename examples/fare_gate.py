#!/usr/bin/env python3
"""A fare gate that charges each tap exactly once, whatever is lost and whenever it crashes.

    export PENNYRAIL_TOKEN=...
    python3 fare_gate.py --merchant 1002 --fare 250 http://127.0.0.1:7101 http://127.0.0.1:7103

It reads taps from its input, one account id a line. Three rules make it right:

1. A tap is on the disk before anything is sent, and its idempotency key follows from that record alone.
2. Only a 201 or a 422 ends a tap. After anything else, a 400 included, the same key is sent again, to any node.
   After `idempotency_conflict` the key may have paid with other contents, so it is looked up.
3. A rider is not kept waiting: with no outcome in time the gate opens on trust, and goes on asking afterwards.
"""

import argparse
import hashlib
import http.client
import itertools
import json
import os
import random
import re
import sqlite3
import sys
import threading
import time
import urllib.error
import urllib.request
import uuid

RIDER_TIMEOUT = 0.5  # seconds
ATTEMPT_TIMEOUT = 2.0
ACCOUNT_ID = re.compile(r"[1-9][0-9]{0,37}|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")


def key_for(order, created_ms):
    """The UUIDv7 of an order and its time. Rust's `transfer_id_for` and `pennyrail key --order` give the same."""
    bits = int.from_bytes(hashlib.sha256(order.encode()).digest()[:16], "big")
    version, variant = 7 << 76, 2 << 62
    return str(uuid.UUID(int=created_ms << 80 | version | bits & 0xFFF << 64 | variant | bits & (1 << 62) - 1))


def now_ms():
    return time.time_ns() // 1_000_000


class Taps:
    """Every tap, with all that a retry needs, and its outcome once there is one."""

    def __init__(self, path):
        self.lock = threading.Lock()
        self.database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        self.run("CREATE TABLE IF NOT EXISTS taps (number INTEGER PRIMARY KEY, created_ms, transfer, outcome)")

    def run(self, sql, *values):
        with self.lock:
            return self.database.execute(sql, values).fetchall()

    def add(self, transfer):
        sql = "INSERT INTO taps (created_ms, transfer) VALUES (?, ?) RETURNING number, created_ms, transfer"
        return self.run(sql, now_ms(), json.dumps(transfer))[0]

    def unfinished(self):
        return self.run("SELECT number, created_ms, transfer FROM taps WHERE outcome IS NULL")

    def finish(self, number, outcome):
        self.run("UPDATE taps SET outcome = ? WHERE number = ?", outcome, number)


def send(url, key, body=None):
    """Returns the answer's status and its JSON."""
    headers = {"Authorization": f"Bearer {os.environ['PENNYRAIL_TOKEN']}", "Idempotency-Key": key}
    try:
        answer = urllib.request.urlopen(urllib.request.Request(url, body, headers), timeout=ATTEMPT_TIMEOUT)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    with answer:
        return answer.status, json.load(answer)


def attempt(node, key, transfer):
    """Returns "paid", the code of a final refusal, or None if the outcome is still unknown."""
    try:
        status, body = send(f"{node}/v1/transfers", key, transfer.encode())
        if status == 422 and body["code"] == "idempotency_conflict":
            status, body = send(f"{node}/v1/accounts/{json.loads(transfer)['from']}/transfers/{key}", key)
            if status == 200:
                return body["code"] if body["status"] == "rejected" else "paid"
        elif status in (201, 422):
            return "paid" if status == 201 else body["code"]
        trouble = body["detail"]
    except (OSError, http.client.HTTPException, ValueError, KeyError) as error:
        trouble = repr(error)
    print(f"{node}: {trouble}", file=sys.stderr)
    return None


class Charge(threading.Thread):
    """Sends one tap until it has an outcome."""

    def __init__(self, options, taps, tap):
        super().__init__()
        self.options, self.taps, self.tap, self.outcome = options, taps, tap, None
        self.start()

    def run(self):
        number, created_ms, transfer = self.tap
        order = f"{self.options.gate}/{number}"
        nodes, pause = itertools.cycle(random.sample(self.options.nodes, len(self.options.nodes))), 0.02
        while (outcome := attempt(next(nodes), key_for(order, created_ms), transfer)) is None:
            time.sleep(random.uniform(0, pause))
            pause = min(2 * pause, 2.0)
        self.taps.finish(number, outcome)
        self.outcome = outcome


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("nodes", nargs="+", help="the HTTP addresses of some nodes")
    parser.add_argument("--merchant", required=True, help="the account that fares go to")
    parser.add_argument("--fare", type=int, required=True)
    parser.add_argument("--gate", default="gate-1", help="a name that no other gate has; its taps are in GATE.sqlite")
    options = parser.parse_args()
    if "PENNYRAIL_TOKEN" not in os.environ:
        parser.error("set PENNYRAIL_TOKEN to a token that may pay")

    taps = Taps(f"{options.gate}.sqlite")
    for tap in taps.unfinished():
        Charge(options, taps, tap)
    for rider in map(str.strip, sys.stdin):
        if not ACCOUNT_ID.fullmatch(rider) or rider == options.merchant:
            print(rider, "closed: not a rider", flush=True)  # The ledger would answer 400 for ever.
            continue
        transfer = {"from": rider, "to": options.merchant, "amount": options.fare, "wait": "committed"}
        charge = Charge(options, taps, taps.add(transfer))
        charge.join(RIDER_TIMEOUT)
        verdict = {"paid": "open", None: "open on trust"}.get(charge.outcome, f"closed: {charge.outcome}")
        print(rider, verdict, flush=True)
    # Python now waits for the charges that are still under way.


if __name__ == "__main__":
    main()
