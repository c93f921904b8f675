"""Consumers of the change feed. Every page goes into the record, under its chain's name."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from itertools import count
from urllib.parse import urlencode

from recorder.api import Answer, Api

PAGE_TIMEOUT = 8.0  # seconds: the longest wait that is asked for, the guide's 5 more, and some to spare
DRAIN_TIMEOUT = 90  # seconds. The documents state no limit
NAMES = count()


class Chain:
    def __init__(self, api: Api, prefix: str = "", cursor: str = "", limits: tuple[int, ...] = (1, 7, 100, 1000, 10_000), **about) -> None:
        self.api, self.prefix, self.limits, self.name = api, prefix, limits, next(NAMES)
        self.cursors = [cursor]
        api.writer.write("chain", chain=self.name, prefix=prefix, cursor=cursor, **about)

    def fork(self, pages: int, api: Api | None = None) -> "Chain":
        """A chain that shares this one's first pages, and goes on from the cursor of the last of them."""
        return Chain(api or self.api, self.prefix, self.cursors[pages], self.limits, parent=self.name, pages=pages)

    async def page(self, wait_ms: int = 0, **about) -> Answer:
        limit = self.api.rng.choice(self.limits)
        query = urlencode({"prefix": self.prefix, "cursor": self.cursors[-1], "limit": limit, "wait_ms": wait_ms})
        status, reply = await self.api.call("changes", "GET", f"/v1/changes?{query}", patience=PAGE_TIMEOUT, chain=self.name, limit=limit, **about)
        if status == 200:
            self.cursors.append(reply["cursor"])
        else:
            await asyncio.sleep(0.1)
        return status, reply

    async def drain(self) -> int:
        """Reads until it has caught up (200), or its cursor is lost (410). It returns 0 if neither came about."""
        deadline = time.time() + DRAIN_TIMEOUT
        while time.time() < deadline:
            status, reply = await self.page()
            if status == 410 or status == 200 and reply["caught_up"]:
                return status
        return 0


@asynccontextmanager
async def following(chains: list[Chain]) -> AsyncIterator[None]:
    stop = asyncio.Event()

    async def follow(chain: Chain) -> None:
        while not stop.is_set():
            await chain.page(chain.api.rng.choice((0, 50, 1000)))
            await asyncio.sleep(chain.api.rng.uniform(0, 0.2))

    followers = asyncio.gather(*map(follow, chains))
    try:
        yield
    finally:
        stop.set()
        await followers
