"""Fails unless every call of an `AsyncClient` ends, at whichever turn of the event loop it is cancelled or closed.

The arguments are a node's URL and a token. The accounts 1 and 2 must exist.
"""

import asyncio
import sys

from pennyrail import AsyncClient, Rejected, new_key

URL, TOKEN = sys.argv[1:]


async def turns(count: int) -> None:
    for _ in range(count):
        await asyncio.sleep(0)


async def a_task_that_is_cancelled_as_it_is_handed_a_connection_stops() -> None:
    async with AsyncClient([URL], TOKEN, timeout=60) as client:
        await client.account("1")
        others = [asyncio.create_task(client.account("2")) for _ in range(200)]
        await client.account("1")
        cancelled = [task for task in others if task.cancel()]
        await asyncio.wait(others)
        assert all(task.cancelled() for task in cancelled)


async def a_transfer_that_begins_during_close_ends(delay: int) -> None:
    client = AsyncClient([URL], TOKEN, timeout=20)

    async def overspend(after_turns: int) -> object:
        await turns(after_turns)
        return await client.transfer(new_key(), {"from": "1", "to": "2", "amount": 1000})

    calls = asyncio.gather(*(overspend(delay) for _ in range(50)))
    await turns(2)
    await client.close()
    async with asyncio.timeout(50), client:
        await calls
        assert isinstance(await overspend(0), Rejected)


if __name__ == "__main__":
    for delay in range(5):
        asyncio.run(a_task_that_is_cancelled_as_it_is_handed_a_connection_stops())
        asyncio.run(a_transfer_that_begins_during_close_ends(delay))
