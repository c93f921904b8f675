"""Sends a busy caller's transfers in batches.

Invariant: no transfer waits for another's answer. It waits only for the next request to leave, which is at once if
none is on its way.
"""

import copy
import math
import re
import threading
import time
from collections.abc import Awaitable, Mapping

from ._batch import TRANSFER, Batch
from ._spread import Spread
from ._transport import Answer, Failure, Result, Transport, encode
from .errors import Error, NoAnswer, Refused

# Requests leave this many seconds apart for each that is on its way. So the slower the answers, the fuller the
# batches, and the number of connections grows only with the square root of a stall.
_SPACING = 0.000_25

# The seconds in which a node must answer an empty batch.
_TRIAL_TIMEOUT = 2.0

# Outcomes name their keys in this form.
_KEY = re.compile("[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[0-9a-f]{4}-[0-9a-f]{12}")


class Payment:
    """A transfer as it was when its call was made."""

    def __init__(self, key: str, transfer: Mapping[str, object]) -> None:
        fields = dict(transfer)
        wait = fields.pop("wait", "settled")
        self.key = key
        self.wait = "settled" if wait == "settled" else "committed"
        self.fits_batch = bool(wait == self.wait and fields and "id" not in fields and _KEY.fullmatch(key))
        self._text = encode(fields if self.fits_batch else transfer)

    def alone(self) -> str:
        return f'{{"wait":"{self.wait}",{self._text[1:]}' if self.fits_batch else self._text

    def in_batch(self) -> str:
        return f'{{"id":"{self.key}",{self._text[1:]}'


class Gatherer:
    def __init__(self, transport: Transport) -> None:
        self.transport = transport
        self._runtime = transport.runtime
        self._spread = Spread()
        self._lock = threading.Lock()
        # The batches that have yet to leave, by what their transfers wait for.
        self._filling: dict[str, Batch] = {}
        self._requests = 0
        self._last_left = -math.inf

    async def send(self, payment: Payment) -> Answer:
        """Returns a success, or raises `Refused` or `NoAnswer`."""
        began, leaves = time.monotonic(), self._last_left + self._requests * _SPACING
        if payment.fits_batch and (payment.wait in self._filling or began < leaves):
            result = await self._join(payment.wait, payment.key, payment.in_batch(), leaves)
            if isinstance(result, Answer):
                return result
            if result is not None:
                # Raising adds to an exception's traceback, so callers must not share one.
                raise copy.copy(result)
        self._count(1)
        try:
            return await self.transport.send(
                "POST", "/v1/transfers", TRANSFER, payment.alone(), payment.key, about=payment.key, lane="transfers", began=began
            )
        finally:
            self._count(-1)

    def _join(self, wait: str, key: str, text: str, leaves: float) -> Awaitable[Answer | Error | None]:
        resolve, result = self._runtime.promise()
        new = None
        try:
            with self._lock:
                batch = self._filling.get(wait)
                if batch is None or not batch.takes(key, text):
                    new = batch = self._filling[wait] = Batch(wait, time.monotonic())
                batch.add(key, text, resolve)
            if new:
                self._launch(new, leaves)
        except BaseException:
            # After a `KeyboardInterrupt` the batch may have nothing to send it.
            if new:
                self._abandon(new)
            raise
        return result

    def _count(self, change: int) -> None:
        with self._lock:
            self._requests += change
            if change > 0:
                self._last_left = time.monotonic()

    def _launch(self, batch: Batch, leaves: float) -> None:
        self._runtime.spawn(self._fill(batch, leaves), lambda: self._abandon(batch))

    def _seal(self, batch: Batch) -> None:
        with self._lock:
            if self._filling.get(batch.wait) is batch:
                del self._filling[batch.wait]

    def _abandon(self, batch: Batch) -> None:
        self._seal(batch)
        batch.end(NoAnswer("the client stopped before there was an answer"))

    async def _fill(self, batch: Batch, until: float) -> None:
        await self._runtime.sleep(max(0, until - time.monotonic()))
        self._seal(batch)
        if node := self._spread.node_to_try(self.transport.nodes):
            self._runtime.spawn(self._try_node(node), lambda: None)
        await self._deliver(batch)

    async def _deliver(self, batch: Batch) -> None:
        async def attempt(node: str, timeout: float) -> Result:
            before = len(batch.open)
            result = await batch.attempt(self.transport, node, timeout)
            is_useless = isinstance(result, Failure) or isinstance(result, Refused) and result.code == "unauthorized"
            self._spread.note(node, len(batch.open) < before or not is_useless)
            return result

        while batch.open:
            self._count(1)
            try:
                await self.transport.retry(attempt, batch.began, lane="transfers", chosen=self._spread.choose())
            except NoAnswer as silence:
                batch.end(silence)
            except Refused as refusal:
                if refusal.code == "unauthorized":
                    batch.end(refusal)
                elif len(batch.open) == 1:
                    batch.end(None)
                elif not batch.send_alone(refusal.problem.get("places")):
                    # One transfer may have got all refused. Halving finds it.
                    self._launch(batch.take_half(), 0)
            finally:
                self._count(-1)

    async def _try_node(self, node: str) -> None:
        result = await Batch("committed", 0).attempt(self.transport, node, _TRIAL_TIMEOUT)
        self._spread.note(node, isinstance(result, Answer))
