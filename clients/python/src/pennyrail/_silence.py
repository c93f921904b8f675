"""Tells a node that is silent from a call that is slow, and from a stall of all nodes or of this process.

Invariant: a node is given up only if another has just served, and it has itself said nothing since, though it owes a sign
of life that needs no shard. So waiting for a dead shard, or through a stall, repeats no call.

That sign is the *pulse* that a node gives once for each slow request. A node that is not known to give them is greeted.
"""

import math
import threading
import time
from collections.abc import Callable
from typing import Protocol

from ._connections import Contact
from ._runtime import Runtime

# The seconds for which a node may be quiet before it is doubted, and then again before it is given up. For a distant
# node it is twice its quickest answer.
MIN_PATIENCE = 0.06

# A node gives a request its pulse after this many seconds.
_PULSE_DELAY = 0.04

# A wait takes so many turns at least, so a process that is short of time has read what has come before it judges.
_STEPS = 8


class Roll(Protocol):
    # No node is doubted until then.
    calm_until: float

    def patience(self, node: str) -> float: ...

    def greet(self, node: str) -> None: ...

    def greet_witnesses(self, node: str) -> None: ...

    def witness(self, node: str, since: float) -> str | None:
        """Another node that has served since then."""

    def give_up(self, node: str, witness: str) -> None: ...


class Watch:
    """Watches one node while requests wait for it."""

    def __init__(self, runtime: Runtime, roll: Roll, node: str, contact: Contact) -> None:
        self._runtime, self._roll, self._node, self._contact = runtime, roll, node, contact
        self._requests = set[object]()
        # When the latest request began, and the first since the node was last heard.
        self._asked = self._owed_since = 0.0
        self._lock = threading.Lock()
        # Stands for the task that watches, while there is one.
        self._task: object = None

    def begin(self, request: object) -> None:
        """`end` must follow."""
        with self._lock:
            self._asked = time.monotonic()
            if not self._requests or self._owed_since <= self._contact.heard:
                self._owed_since = self._asked
            self._requests.add(request)
            if self._task:
                return
            self._task = request
        self._runtime.spawn(self._run(), lambda: self._forget(request), is_optional=True)

    def end(self, request: object) -> None:
        self._requests.discard(request)

    def _forget(self, task: object) -> None:
        with self._lock:
            if self._task is task:
                self._task = None

    def _goes_on(self) -> bool:
        with self._lock:
            if not self._requests:
                self._task = None
            return self._task is not None

    def _times_for_pulses(self) -> list[float] | None:
        """When the requests that are under way left. None if their pulses cannot be counted on."""
        sent = list(self._contact.sent.values())
        return [time for time in sent if time is not None] if self._contact.pulses and None not in sent else None

    def _due(self) -> float:
        """When the node will have been quiet for too long."""
        heard, patience = self._contact.heard, self._roll.patience(self._node)
        if sent := self._times_for_pulses():
            due = max(heard, min((time for time in sent if heard < time + _PULSE_DELAY), default=math.inf)) + patience
        else:
            # While only old requests wait, it is asked ever more seldom.
            due = self._owed_since + patience if self._owed_since > heard else heard + max(patience, heard - self._asked)
        return max(due, self._roll.calm_until)

    async def _run(self) -> None:
        while self._goes_on():
            if (left := self._due() - time.monotonic()) > 0:
                await self._runtime.sleep(min(left, self._roll.patience(self._node)))
            else:
                await self._call_the_roll()

    async def _call_the_roll(self) -> None:
        began, roll, node = time.monotonic(), self._roll, self._node
        patience = roll.patience(node)

        def is_cleared() -> bool:
            return self._due() > began or not self._requests

        roll.greet_witnesses(node)
        await self._wait(patience, lambda: is_cleared() or roll.witness(node, began) is not None)
        if not is_cleared() and (witness := roll.witness(node, began)):
            if self._times_for_pulses() is None:
                roll.greet(node)
            await self._wait(patience, is_cleared)
            if not is_cleared():
                roll.give_up(node, witness)
                await self._runtime.sleep(patience)

    async def _wait(self, seconds: float, is_over: Callable[[], bool]) -> None:
        for _ in range(_STEPS):
            await self._runtime.sleep(seconds / _STEPS)
            if is_over():
                return
