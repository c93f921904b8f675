"""Sends a busy caller's transfers, holds, releases, openings, reads and look-ups in batches.

Invariant: no call waits for another's answer. It waits only for the next request of its lane to leave, which is at once
if none is on its way.
"""

import math
import threading
import time
from collections.abc import Awaitable

from ._batch import Alone, Batch, Ending
from ._connections import Lane
from ._judging import Answer, Failure, Result
from ._spread import Spread
from ._transport import Call, Transport, encode
from .errors import NoAnswer, Refused

# Requests leave this many seconds apart for each that is on its way. So the slower the answers, the fuller the
# batches, and the number of connections grows only with the square root of a stall.
_SPACING = 0.000_25

# A node takes no longer body.
_MAX_BODY = 16_000


def _in_batch(call: Call) -> str | None:
    """None if it would get its whole batch refused. A path has no character that JSON escapes."""
    text = f'{{"method":"{call.method}","path":"{call.path}"'
    if call.key is not None:
        text += f',"key":{encode(call.key)}'
    if call.text is None:
        return text + "}"
    is_json = "NaN" not in call.text and "Infinity" not in call.text
    return f'{text},"body":{call.text}}}' if is_json and len(text) + len(call.text) <= _MAX_BODY else None


class Gatherer:
    """Of one lane's calls."""

    def __init__(self, transport: Transport, spread: Spread, lane: Lane) -> None:
        self._transport, self._runtime, self._spread, self._lane = transport, transport.runtime, spread, lane
        self._lock = threading.Lock()
        # The batches that have yet to leave, by whether their calls wait for credits. A proxy may hold a whole answer back.
        self._filling = dict[bool, Batch]()
        self._requests = 0
        self._last_left = -math.inf

    async def send(self, call: Call, *, settles: bool = False) -> Answer:
        """Returns a success, or raises `Refused` or `NoAnswer`."""
        began, leaves, is_retry = time.monotonic(), self._last_left + self._requests * _SPACING, False
        if (settles in self._filling or began < leaves) and (text := _in_batch(call)):
            ending = await self._join(call, text, settles, leaves)
            if isinstance(ending, Answer):
                return ending
            if not isinstance(ending, Alone):
                raise ending
            is_retry = ending.is_retry
        self._count(1)
        try:
            return await self._transport.send(call, began, is_retry=is_retry)
        finally:
            self._count(-1)

    def _join(self, call: Call, text: str, settles: bool, leaves: float) -> Awaitable[Ending]:
        resolve, ending = self._runtime.promise()
        item, new = (text, call.form, call.about, resolve), None
        try:
            with self._lock:
                if not ((batch := self._filling.get(settles)) and batch.add(item)):
                    new = self._filling[settles] = Batch(self._lane, time.monotonic())
                    new.add(item)
            if new:
                self._launch(new, leaves)
        except BaseException:
            # After a `KeyboardInterrupt` the batch may have nothing to send it.
            if new:
                self._abandon(new)
            raise
        return ending

    def _count(self, change: int) -> None:
        with self._lock:
            self._requests += change
            if change > 0:
                self._last_left = time.monotonic()

    def _launch(self, batch: Batch, leaves: float) -> None:
        self._runtime.spawn(self._fill(batch, leaves), lambda: self._abandon(batch))

    def _seal(self, batch: Batch) -> None:
        with self._lock:
            self._filling = {settles: other for settles, other in self._filling.items() if other is not batch}

    def _abandon(self, batch: Batch) -> None:
        self._seal(batch)
        batch.end(NoAnswer("the client stopped before there was an answer"))

    async def _fill(self, batch: Batch, until: float) -> None:
        await self._runtime.sleep(max(0, until - time.monotonic()))
        self._seal(batch)
        # By itself it can go to its leader.
        if len(batch.open) == 1:
            return batch.end(Alone(is_retry=False))

        async def attempt(node: str, timeout: float) -> Result:
            before = len(batch.open)
            result = await batch.attempt(self._transport, node, timeout)
            is_useless = isinstance(result, Failure) or isinstance(result, Refused) and result.code == "unauthorized"
            self._spread.note(node, len(batch.open) < before or not is_useless)
            return result

        self._count(1)
        try:
            await self._transport.retry(attempt, batch.began, lane=self._lane, chosen=self._spread.choose())
        except NoAnswer as silence:
            batch.end(silence)
        except Refused as refusal:
            batch.end(refusal if refusal.code == "unauthorized" else Alone(batch.is_retry))
        finally:
            self._count(-1)
