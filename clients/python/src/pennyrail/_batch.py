"""Transfers that travel in one request.

Invariant: each caller gets only an outcome that names its key, judged as the answer to that transfer alone would be,
and gets it as soon as it arrives. A retry carries only the transfers that have none.
"""

import json
from collections.abc import Callable
from typing import Any, TypeAlias

from ._connections import ERRORS, LINES, Request
from ._transport import Answer, Failure, Result, Transport, is_success, judge, judge_problem
from .errors import Error

# The fields by which a transfer's success is told from a proxy's own JSON.
TRANSFER = {"id", "status", "from", "to", "amount", "sequence"}

# A node takes 1,000 transfers and 256,000 bytes. This leaves room for the commas and the rest.
_MAX_TRANSFERS = 1000
_MAX_BYTES = 250_000

# The seconds that a node's `Retry-After` asks for. An outcome has no headers.
_RETRY_AFTER = 1

# Tells a caller what came of its transfer. None means that it must send it alone.
Resolve: TypeAlias = Callable[[Answer | Error | None], None]


class Batch:
    def __init__(self, wait: str, began: float) -> None:
        self.wait = wait
        self.began = began
        # The JSON and the caller of each transfer that has no outcome, by its key.
        self.open: dict[str, tuple[str, Resolve]] = {}
        self._bytes = 0
        self._excuse: Failure | None = None

    def takes(self, key: str, text: str) -> bool:
        return key not in self.open and len(self.open) < _MAX_TRANSFERS and self._bytes + len(text) <= _MAX_BYTES

    def add(self, key: str, text: str, resolve: Resolve) -> None:
        self.open[key] = (text, resolve)
        self._bytes += len(text)

    def send_alone(self, places: object) -> bool:
        """Hands back the transfers that a refusal of the last attempt has named. Returns whether there were any."""
        named = [key for place, key in enumerate(self.open) if isinstance(places, list) and place in places]
        for key in named:
            self.open.pop(key)[1](None)
        return bool(named)

    def take_half(self) -> "Batch":
        half = Batch(self.wait, self.began)
        half.open = dict(self.open.popitem() for _ in range(len(self.open) // 2))
        return half

    def end(self, result: Error | None) -> None:
        while self.open:
            _, (_, resolve) = self.open.popitem()
            resolve(result)

    async def attempt(self, transport: Transport, node: str, timeout: float) -> Result:
        """It succeeds once every transfer has an outcome."""
        transfers = ",".join([text for text, _ in self.open.values()])
        content = f'{{"wait":"{self.wait}","transfers":[{transfers}]}}'.encode()
        headers = transport.headers | {"Accept": f"{LINES}, application/json, application/problem+json"}
        request = Request("transfers", "POST", "/v1/transfers/batch", headers, content, self._take_outcomes)
        self._excuse = None
        try:
            response = await transport.connections.request(node, request, timeout)
            if response.status >= 300:
                return judge(response, TRANSFER, None)
            if response.headers.get("content-type") != LINES:
                self._take_outcomes(response.content)
        except (*ERRORS, ValueError) as error:
            # An answer may break off after its last outcome.
            if self.open or not transfers:
                return Failure.of(error)
        return (self._excuse or Failure("an answer that lacks the key")) if self.open else Answer(None, False)

    def _take_outcomes(self, text: bytes) -> None:
        body = json.loads(text)
        if not isinstance(body, dict) or not isinstance(outcomes := body.get("outcomes"), list):
            raise ValueError("a success that is not the ledger's")
        for outcome in outcomes:
            if isinstance(outcome, dict) and isinstance(key := outcome.get("id"), str) and key in self.open:
                result = _judge_outcome(key, outcome)
                if isinstance(result, Failure):
                    self._excuse = result
                else:
                    self.open.pop(key)[1](result)


def _judge_outcome(key: str, outcome: dict[str, Any]) -> Result | None:
    status, transfer, replayed = outcome.get("status", 0), outcome.get("transfer", {}), outcome.get("replayed") is True
    if is_success(transfer, status, TRANSFER) and transfer["id"] == key:
        return Answer(transfer, replayed)
    result = judge_problem(outcome.get("problem"), status, replayed, _RETRY_AFTER)
    # Another node may know the token.
    return None if status == 401 else result
