"""Pays from many callers in one process, and checks the balances. `run` says how to start it."""

import asyncio
import os
import random
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pennyrail
from pennyrail import Client, Committed, Outcome, models, new_key

ACCOUNTS, SECONDS = 1000, 5
style, callers, nodes = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
token, ca = os.environ["PENNYRAIL_TOKEN"], os.environ["NODE_EXTRA_CA_CERTS"]
client, changes, waits = Client(nodes, token, ca=ca), Counter[str](), list[float]()


def payments() -> Iterator[models.NewTransfer]:
    """A few payees get most of them."""
    while (began := time.monotonic()) < start + SECONDS:
        payer, payee = 101 + int(random.random() * (ACCOUNTS - 100)), int(100 ** random.random())
        yield {"from": str(payer), "to": str(payee), "amount": 1 + payer % 7, "wait": "committed"}
        waits.append(time.monotonic() - began)


def count(payment: models.NewTransfer, outcome: Outcome[models.Transfer]) -> None:
    assert isinstance(outcome, Committed) and outcome.value["from"] == payment["from"], outcome
    changes[payment["from"]] -= payment["amount"]


def pay_on_a_thread(_: int) -> None:
    for payment in payments():
        count(payment, client.transfer(new_key(), payment))


async def pay_on_asyncio() -> None:
    async def pay() -> None:
        for payment in payments():
            count(payment, await shared.transfer(new_key(), payment))

    async with pennyrail.AsyncClient(nodes, token, ca=ca) as shared:
        await asyncio.gather(*(pay() for _ in range(callers)))


def payers_balances() -> dict[str, int]:
    accounts = (client.account(str(id)) for id in range(101, ACCOUNTS + 1))
    return {account["id"]: account["balance"] for account in accounts if account}


before = payers_balances()
start, cpu = time.monotonic(), time.process_time()
if style == "asyncio":
    asyncio.run(pay_on_asyncio())
else:
    list(ThreadPoolExecutor(callers).map(pay_on_a_thread, range(callers)))
rate, cost = len(waits) / (time.monotonic() - start), (time.process_time() - cpu) * 1e6 / len(waits)
assert payers_balances() == {id: balance + changes[id] for id, balance in before.items()}
p50, p99 = (sorted(waits)[len(waits) * share // 100] * 1e3 for share in (50, 99))
print(f"Python, {style}, {callers} callers: {rate:.0f} a second, {cost:.0f} µs each, p50 {p50:.1f} ms, p99 {p99:.1f} ms")
