"""Limits the calls that are under way. The others wait here, where no node's time runs and no connection is taken.

Invariant: a backlog does not keep itself alive. Calls are admitted oldest first, but newest first while the oldest has
used half of its time (adaptive LIFO). Otherwise each would start too late to be answered, and lose its connection.

A call that has waited twice as long as the latest answer took is in no queue. It is stuck, as for a dead shard or the
archive, so it goes on without its place.
"""

import math
import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

from ._runtime import Runtime

_MIN_PATIENCE = 0.1


@dataclass(eq=False, slots=True)
class Place:
    # When the call was admitted, by `_idle_time`.
    since: float = 0


class Admission:
    """Threads have no limit and never wait, so it needs no lock."""

    def __init__(self, runtime: Runtime, share: float = 1) -> None:
        """It has this share of a lane's limits."""
        self._runtime = runtime
        self._max_calls, self._max_stuck = share * (runtime.max_calls or math.inf), int(share * runtime.max_stuck_calls)
        self._places = set[Place]()
        self._stuck = set[Place]()
        # What wakes each call that waits, and when half of its time is up.
        self._waiting = OrderedDict[Place, tuple[Callable[[None], None], float]]()
        self._patience = _MIN_PATIENCE
        self._is_watched = False

    async def enter(self, deadline: float) -> Place:
        """`leave` must follow, unless this raises, as it does a `TimeoutError` at the deadline."""
        place = Place()
        if len(self._places) < self._max_calls:
            self._admit(place)
            return place
        wake, woken = self._runtime.promise(deadline)
        self._waiting[place] = wake, (time.monotonic() + deadline) / 2
        self._watch()
        try:
            await woken
        except BaseException:
            if self._waiting.pop(place, None) is None:
                self.leave(place, is_typical=False)
            raise
        return place

    def leave(self, place: Place, *, is_typical: bool) -> None:
        """`is_typical` says that the next answers should take as long as this one."""
        if is_typical:
            self._patience = max(_MIN_PATIENCE, 2 * (_idle_time() - place.since))
        if place in self._stuck:
            self._stuck.remove(place)
        else:
            self._pass_on(place)

    def _admit(self, place: Place) -> None:
        place.since = _idle_time()
        self._places.add(place)

    def _pass_on(self, place: Place) -> None:
        self._places.remove(place)
        if self._waiting:
            _, half_time = next(iter(self._waiting.values()))
            successor, (wake, _) = self._waiting.popitem(last=half_time <= time.monotonic())
            self._admit(successor)
            wake(None)

    def _watch(self) -> None:
        if self._waiting and not self._is_watched:
            self._is_watched = True
            self._runtime.spawn(self._pass_stuck_calls(), self._watch_again)

    def _watch_again(self) -> None:
        self._is_watched = False
        self._watch()

    async def _pass_stuck_calls(self) -> None:
        await self._runtime.sleep(_MIN_PATIENCE / 2)
        before = _idle_time() - self._patience
        stuck = [place for place in self._places if place.since <= before]
        for place in stuck[: self._max_stuck - len(self._stuck)]:
            self._stuck.add(place)
            self._pass_on(place)


def _idle_time() -> float:
    """A clock that stands while the thread works, so that no call seems stuck because its loop is short of time."""
    return time.monotonic() - time.thread_time()
