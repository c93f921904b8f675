"""Sends a busy caller's transfers in batches.

Invariant: no transfer waits for another's answer. It waits only for the next request to leave, which is at once if
none is on its way.
"""

import copy
import json
import math
import re
import threading
import time
from collections.abc import Awaitable, Mapping

from ._batch import TRANSFER, Batch
from ._spread import Spread
from ._transport import Answer, Failure, Result, Transport
from .errors import Error, NoAnswer, Refused

# Requests leave this many seconds apart for each that is on its way. So the slower the answers, the fuller the
# batches, and the number of connections grows only with the square root of a stall.
_SPACING = 0.000_25

# The seconds in which a node must answer an empty batch.
_TRIAL_TIMEOUT = 2.0

# Outcomes name their keys in this form.
_KEY = re.compile("[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[0-9a-f]{4}-[0-9a-f]{12}")

_encode = json.JSONEncoder(separators=(",", ":")).encode


class Gatherer:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._runtime = transport.runtime
        self._spread = Spread()
        self._lock = threading.Lock()
        # The batches that have yet to leave, by what their transfers wait for.
        self._filling: dict[str, Batch] = {}
        self._requests = 0
        self._last_left = -math.inf

    async def send(self, key: str, transfer: Mapping[str, object]) -> Answer:
        """Returns a success, or raises `Refused` or `NoAnswer`."""
        began, fields = time.monotonic(), {**transfer, "id": key}
        wait = fields.pop("wait", "settled")
        leaves = self._last_left + self._requests * _SPACING
        fits = wait in ("settled", "committed") and "id" not in transfer and _KEY.fullmatch(key)
        if fits and (wait in self._filling or began < leaves):
            result = await self._join(str(wait), key, _encode(fields), leaves)
            if isinstance(result, Answer):
                return result
            if result is not None:
                # Raising adds to an exception's traceback, so callers must not share one.
                raise copy.copy(result)
        self._count(1)
        try:
            return await self._transport.send("POST", "/v1/transfers", TRANSFER, transfer, key, began=began)
        finally:
            self._count(-1)

    def _join(self, wait: str, key: str, text: str, leaves: float) -> Awaitable[Answer | Error | None]:
        resolve, result = self._runtime.promise()
        with self._lock:
            batch = self._filling.get(wait)
            if batch is None or not batch.takes(key, text):
                batch = self._filling[wait] = Batch(wait, time.monotonic())
            batch.add(key, text, resolve)
            is_first = len(batch.open) == 1
        if is_first:
            self._runtime.spawn(self._fill(batch, leaves))
        return result

    def _count(self, change: int) -> None:
        with self._lock:
            self._requests += change
            if change > 0:
                self._last_left = time.monotonic()

    async def _fill(self, batch: Batch, until: float) -> None:
        try:
            try:
                await self._runtime.sleep(max(0, until - time.monotonic()))
            finally:
                with self._lock:
                    if self._filling.get(batch.wait) is batch:
                        del self._filling[batch.wait]
            if node := self._spread.node_to_try(self._transport.nodes):
                self._runtime.spawn(self._try_node(node))
            await self._deliver(batch)
        finally:
            batch.end(NoAnswer("the client stopped before there was an answer"))

    async def _deliver(self, batch: Batch) -> None:
        async def attempt(node: str, timeout: float) -> Result:
            before = len(batch.open)
            result = await batch.attempt(self._transport, node, timeout)
            is_useless = isinstance(result, Failure) or isinstance(result, Refused) and result.code == "unauthorized"
            self._spread.note(node, len(batch.open) < before or not is_useless)
            return result

        while batch.open:
            self._count(1)
            try:
                await self._transport.retry(attempt, batch.began, chosen=self._spread.choose())
            except NoAnswer as silence:
                batch.end(silence)
            except Refused as refusal:
                if refusal.code == "unauthorized":
                    batch.end(refusal)
                elif len(batch.open) == 1:
                    batch.end(None)
                else:
                    # One transfer that is malformed or forbidden gets all refused. Halving finds it.
                    self._runtime.spawn(self._fill(batch.take_half(), 0))
            finally:
                self._count(-1)

    async def _try_node(self, node: str) -> None:
        result = await Batch("committed", 0).attempt(self._transport, node, _TRIAL_TIMEOUT)
        self._spread.note(node, isinstance(result, Answer))
