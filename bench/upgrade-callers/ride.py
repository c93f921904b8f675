"""Rides through an upgrade with the Python package. Any call that is not committed, or whose answer is wrong, ends it.

Usage: ride.py UNTIL URL..., where UNTIL is in seconds since 1970. Each rider has a card of its own, so it knows every answer.
"""

import asyncio
import os
import sys
import time
from typing import TypeVar

from pennyrail import AsyncClient, Committed, Outcome, models, new_key

T = TypeVar("T")
CURRENCY, OPERATOR, RIDERS, FUNDS, PAUSE = "PYT", 8_000_000_000, 24, 1_000_000, 0.2
until, nodes = int(sys.argv[1]), sys.argv[2:]


def committed(outcome: Outcome[T]) -> T:
    assert isinstance(outcome, Committed), outcome
    return outcome.value


async def read(client: AsyncClient, id: str) -> models.Account:
    account = await client.account(id)
    assert account, id
    return account


async def ride(client: AsyncClient, card: str) -> int:
    """Holds, captures, repeats the capture and looks it up, again and again. Returns the number of fares, each of which is 1."""
    await client.open_account(card, CURRENCY)
    committed(await client.transfer(new_key(), {"from": f"reserve:{CURRENCY}", "to": card, "amount": FUNDS, "wait": "settled"}))
    fares = 0
    while time.time() < until:
        hold, key, fares = new_key(), new_key(), fares + 1
        committed(await client.hold(hold, {"account": card, "amount": 9, "expires_in_s": 600}))
        fare: models.NewTransfer = {"from": card, "to": str(OPERATOR), "amount": 1, "hold": hold, "wait": "settled"}
        for _ in range(2):
            paid = committed(await client.transfer(key, fare))
            assert paid["balance"] == FUNDS - fares, (paid, fares)
        found, account = await client.look_up(card, key), await read(client, card)
        assert found and found["amount"] == 1 and account["available"] == FUNDS - fares, (found, account, fares)
        await asyncio.sleep(PAUSE)
    balances = [entry["balance"] async for entry in client.entries(card)]
    assert balances == list(range(FUNDS - fares, FUNDS + 1)), (balances, fares)
    return fares


async def follow(client: AsyncClient, key: str, sequences: set[int]) -> None:
    async for page in client.follow(prefix=f"{int(key, 16):064b}"):
        sequences.update(event["sequence"] for event in page["events"] if event["type"] == "entry")


async def main() -> None:
    async with AsyncClient(nodes, os.environ["PENNYRAIL_TOKEN"]) as client:
        await client.create_currency(CURRENCY, RIDERS * FUNDS)
        operator, followed = await client.open_account(str(OPERATOR), CURRENCY), set[int]()
        follower = asyncio.create_task(follow(client, operator["key"], followed))
        fares = sum(await asyncio.gather(*(ride(client, str(OPERATOR + 1 + rider)) for rider in range(RIDERS))))
        assert (await read(client, str(OPERATOR)))["balance"] == fares
        while len(followed) < fares and not follower.done() and time.time() < until + 30:
            await asyncio.sleep(PAUSE)
        assert follower.cancel(), follower.exception()
        assert followed == set(range(1, fares + 1)), (len(followed), fares)
        print(f"Python: {fares} fares, each answered rightly, and in the statements and the feed")


asyncio.run(main())
