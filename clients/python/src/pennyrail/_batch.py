"""Calls that travel in one request.

Invariant: each caller gets only the outcome of its own place, judged as the answer to that call alone would be, and gets
it as soon as it arrives. A retry carries only the calls that have none.
"""

import copy
import json
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeAlias

from ._connections import ERRORS, LINES, Lane, Request
from ._judging import Answer, Failure, Form, RefusedRetry, Result, judge, judge_parts
from ._nodes import BATCH
from ._transport import Transport
from .errors import Error, Refused

# A node takes 1,000 requests and 256,000 bytes. This leaves room for the commas and the rest.
_MAX_CALLS = 1000
_MAX_BYTES = 250_000

# The seconds that a node's `Retry-After` asks for. An outcome has no headers.
_RETRY_AFTER = 1


@dataclass(frozen=True)
class Alone:
    """Tells a caller to send its call by itself."""

    is_retry: bool


Ending: TypeAlias = Answer | Error | Alone

# A call's JSON, the form of its success, the key that this must name, and what tells its caller.
Item: TypeAlias = tuple[str, Form, str | None, Callable[[Ending], None]]


class Batch:
    def __init__(self, lane: Lane, began: float) -> None:
        self.lane = lane
        self.began = began
        # The calls that have no outcome, by their places in the latest attempt.
        self.open = dict[int, Item]()
        # Whether an attempt that has ended may have taken effect, or may yet.
        self.is_retry = False
        self._bytes = 0
        self._excuse: Failure | None = None

    def add(self, item: Item) -> bool:
        """Returns whether it had room."""
        if len(self.open) == _MAX_CALLS or self._bytes + len(item[0]) > _MAX_BYTES:
            return False
        self.open[len(self.open)] = item
        self._bytes += len(item[0])
        return True

    def end(self, ending: Error | Alone) -> None:
        while self.open:
            # Raising adds to an exception's traceback, so callers must not share one.
            self.open.popitem()[1][-1](copy.copy(ending))

    async def attempt(self, transport: Transport, node: str, timeout: float) -> Result:
        """It succeeds once every call has an outcome."""
        result = await self._ask(transport, node, timeout)
        self.is_retry |= isinstance(result, Failure) and result.may_have_arrived
        return result

    async def _ask(self, transport: Transport, node: str, timeout: float) -> Result:
        self.open, self._excuse = dict(enumerate(self.open.values())), None
        content = f'{{"requests":[{",".join([item[0] for item in self.open.values()])}]}}'.encode()
        headers = transport.headers | {"Accept": f"{LINES}, application/json, application/problem+json"}
        try:
            response = await transport.nodes.request(node, Request(self.lane, "POST", BATCH, headers, content, self._take_outcomes), timeout)
            if response.status >= 300:
                return judge(response, set(), None)
            if response.headers.get("content-type") != LINES:
                self._take_outcomes(response.content)
        except (*ERRORS, ValueError) as error:
            # An answer may break off after its last outcome.
            if self.open:
                return Failure.of(error)
        return (self._excuse or Failure("an answer that lacks the call")) if self.open else Answer(None, False)

    def _take_outcomes(self, text: bytes) -> None:
        body = json.loads(text)
        if not isinstance(body, dict) or not isinstance(outcomes := body.get("outcomes"), list):
            raise ValueError("a success that is not the ledger's")
        for outcome in outcomes:
            if isinstance(outcome, dict) and type(place := outcome.get("place")) is int and (item := self.open.get(place)):
                result = self._judge(outcome, item[1], item[2])
                if isinstance(result, Failure):
                    self._excuse = result
                else:
                    self.open.pop(place)[-1](result)

    def _judge(self, outcome: dict[str, Any], form: Form, about: str | None) -> Result | Alone:
        status = outcome.get("status", 0)
        # Only its key shows that a rejection is this call's.
        named = outcome.get("key", "" if status == 422 else None)
        result = judge_parts(status, outcome.get("body"), outcome.get("replayed") is True, named, _RETRY_AFTER, form, about)
        if not isinstance(result, Refused):
            return result
        # Another node may know the token, and a path that no batch takes has an answer of its own.
        if result.code in ("unauthorized", "not_found"):
            return Alone(self.is_retry or result.code == "unauthorized")
        return RefusedRetry(result.problem, result.replayed) if self.is_retry else result
