"""Limits the calls that are under way. The others wait here, where no node's time runs and no connection is taken.

Invariant: a backlog does not keep itself alive. Calls are admitted oldest first, but newest first while the oldest has
used half of its time (adaptive LIFO). Otherwise each would start too late to be answered, and lose its connection.
"""

import math
import time
from collections import OrderedDict
from collections.abc import Callable

from ._runtime import Runtime


class Admission:
    """Threads have no limit, so it needs no lock."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._free = runtime.max_calls or math.inf
        # What wakes each call that waits, and when half of its time is up.
        self._waiting = OrderedDict[Callable[[None], None], float]()

    async def enter(self, deadline: float) -> None:
        """`leave` must follow, unless this raises, as it does a `TimeoutError` at the deadline."""
        if self._free:
            self._free -= 1
            return
        wake, woken = self._runtime.promise(deadline)
        self._waiting[wake] = (time.monotonic() + deadline) / 2
        try:
            await woken
        except BaseException:
            if self._waiting.pop(wake, None) is None:
                self.leave()
            raise

    def leave(self) -> None:
        if not self._waiting:
            self._free += 1
            return
        is_behind = next(iter(self._waiting.values())) <= time.monotonic()
        wake, _ = self._waiting.popitem(last=is_behind)
        wake(None)
