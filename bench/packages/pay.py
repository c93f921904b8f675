"""Makes calls from many callers in one process, and checks every answer and the balances. `run` says how to start it."""

import asyncio
import os
import random
import sys
import time
from collections import Counter
from collections.abc import Generator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from pennyrail import AsyncClient, Client, Committed, new_key

ACCOUNTS, SECONDS = 1000, 5
kind, style, callers, nodes = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:]
token, ca = os.environ["PENNYRAIL_TOKEN"], os.environ["NODE_EXTRA_CA_CERTS"]
client, changes, waits = Client(nodes, token, ca=ca), Counter[str](), list[float]()


def calls(client: Client | AsyncClient) -> Generator[Any, Any, None]:
    """Yields each call, and is sent its result. A few payees get most payments. A trip is a hold and its capture."""
    while (began := time.monotonic()) < start + SECONDS:
        number = 101 + int(random.random() * (ACCOUNTS - 100))
        payer, payee, amount = str(number), str(int(100 ** random.random())), 1 + number % 7
        payment: Any = {"from": payer, "to": payee, "amount": amount, "wait": "committed"}
        if kind == "reads":
            assert (yield client.account(payer))["id"] == payer
        elif kind == "openings":
            id = str(random.getrandbits(62) + ACCOUNTS)
            assert (yield client.open_account(id, "PNY"))["id"] == id
        else:
            if kind == "trips":
                payment["hold"] = new_key()
                held = yield client.hold(payment["hold"], {"account": payer, "amount": 9, "expires_in_s": 600})
                assert isinstance(held, Committed) and held.value["account"] == payer, held
                waits.append(time.monotonic() - began)
                began = time.monotonic()
            paid = yield client.transfer(new_key(), payment)
            assert isinstance(paid, Committed) and paid.value["from"] == payer, paid
            changes[payer] -= amount
        waits.append(time.monotonic() - began)


def call_on_a_thread(_: int) -> None:
    caller, result = calls(client), None
    with suppress(StopIteration):
        while True:
            result = caller.send(result)


async def call_on_asyncio() -> None:
    async def call() -> None:
        caller, result = calls(shared), None
        with suppress(StopIteration):
            while True:
                result = await caller.send(result)

    async with AsyncClient(nodes, token, ca=ca) as shared:
        await asyncio.gather(*(call() for _ in range(callers)))


def payers_balances() -> dict[str, int]:
    accounts = (client.account(str(id)) for id in range(101, ACCOUNTS + 1))
    return {account["id"]: account["balance"] for account in accounts if account}


before = payers_balances()
start, cpu = time.monotonic(), time.process_time()
if style == "asyncio":
    asyncio.run(call_on_asyncio())
else:
    list(ThreadPoolExecutor(callers).map(call_on_a_thread, range(callers)))
rate, cost = len(waits) / (time.monotonic() - start), (time.process_time() - cpu) * 1e6 / len(waits)
assert payers_balances() == {id: balance + changes[id] for id, balance in before.items()}
p50, p99 = (sorted(waits)[len(waits) * share // 100] * 1e3 for share in (50, 99))
print(f"Python, {style}, {kind}, {callers} callers: {rate:.0f} a second, {cost:.0f} µs each, p50 {p50:.1f} ms, p99 {p99:.1f} ms")
