"""Fails if a thread closes or polls a socket while it holds the lock that all of a node's lanes share."""

import threading
import time
from typing import Any

from pennyrail._pool import Pool
from pennyrail._runtime import Threads, run_blocking

LOCK = threading.Lock()
touched = list[str]()


class Connection:
    def __init__(self) -> None:
        self.stream: Any = self
        self.abandonment: str | None = None
        self.is_ended = False

    def has_ended(self) -> bool:
        return self._touch("polled") and self.is_ended

    def close(self) -> None:
        self._touch("closed")

    def _touch(self, how: str) -> bool:
        # The thread of a dial may have the lock for a moment.
        assert LOCK.acquire(timeout=10), f"it was {how} under the lock"
        LOCK.release()
        touched.append(how)
        return True


async def connect(_: float) -> Connection:
    return Connection()


def use(pool: Pool[Connection], *, is_kept: bool) -> Connection:
    connection = run_blocking(pool.take(time.monotonic() + 60))
    pool.give_back(connection, lambda _: is_kept)
    return connection


pool = Pool[Connection](Threads(), connect, LOCK, [])
use(pool, is_kept=True).is_ended = True
use(pool, is_kept=False)
use(pool, is_kept=True)
pool.close_idle_since(time.monotonic())
use(pool, is_kept=True)
pool.close()
assert touched.count("closed") == 4 and "polled" in touched, touched
