"""Fails unless a task that has been cancelled can still make a slow call while it cleans up. Its server is its own."""

import asyncio
from contextlib import suppress

from backlog import slow_node

from pennyrail import AsyncClient


async def main() -> None:
    released = list[bool]()

    async def work(client: AsyncClient) -> None:
        try:
            await asyncio.sleep(60)
        finally:
            await client.release_hold("1", "key")
            released.append(True)

    async with slow_node(0.3, []) as url, AsyncClient([url], "token", timeout=60) as client:
        task = asyncio.create_task(work(client))
        await asyncio.sleep(0)
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
    assert released and task.cancelled()


asyncio.run(main())
