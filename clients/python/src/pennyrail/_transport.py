"""Sends a request to one node after another, until one of them answers it.

Invariant: every attempt has the same key and the same contents. A refusal says whether an earlier attempt may have
reached a node, which may act on it yet.
"""

import json
import random
import re
import ssl
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import get_args

from ._admission import Admission, Place
from ._connections import ERRORS, Lane, Request
from ._judging import Answer, Failure, Form, RefusedRetry, Result, judge, with_excuse
from ._nodes import Nodes
from ._runtime import Runtime
from .errors import NoAnswer, Refused

# The bounds, in seconds, of the exponential backoff between rounds over the nodes.
_MIN_BACKOFF = 0.05
_MAX_BACKOFF = 2.0

# The most seconds that one attempt is given. A socket refuses a timeout that is too large.
_MAX_ATTEMPT = 86_400.0

# It writes a NaN or an infinity as such, which a node refuses.
encode = json.JSONEncoder(separators=(",", ":")).encode


def invalid(detail: str) -> Refused:
    """The refusal of a request that is not sent."""
    return Refused({"type": "about:blank", "status": 400, "code": "invalid_request", "title": "Bad Request", "detail": detail})


@dataclass(slots=True)
class Call:
    method: str
    path: str
    form: Form
    text: str | None = None
    key: str | None = None
    # The key that a success must name.
    about: str | None = None
    # The account whose leader it goes to.
    account: object = None
    lane: Lane = "others"
    # How many seconds longer it may take than any other call, and whether a sound node may hold it back that long.
    node_wait: float = 0
    is_patient: bool = False

    def __post_init__(self) -> None:
        if self.key is not None:
            self.key = self.key.strip()


class Transport:
    def __init__(
        self,
        runtime: Runtime,
        nodes: Sequence[str],
        token: str,
        timeout: float,
        attempt_timeout: float,
        tls: ssl.SSLContext,
        zone: str | None,
    ) -> None:
        nodes = [node.strip() for node in nodes]
        if not nodes or not all(re.fullmatch(r"https?://[^\s,?#]+", node) for node in nodes):
            raise ValueError("give a list of one or more nodes, each like https://127.0.0.1:7101")
        # Whether a call with no time for two nodes has run out of it since the last answer. Half of the calls then ask the
        # first node last. They are chosen by chance, so that no pattern of calls keeps in step with the choice.
        self._suspects_first = False
        self.timeout = timeout
        self._attempt_timeout = attempt_timeout
        token = token.removeprefix("\ufeff").strip()
        if not (token.isascii() and token.isprintable()):
            raise ValueError("the token has a character that is not printable ASCII")
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", "Prefer": "routing"}
        self.runtime = runtime
        self._lanes = {lane: Admission(runtime) for lane in get_args(Lane)}
        # Reads of history that have failed once. While the archive is away they would take all the files that fresh ones need.
        self._repeats = Admission(runtime, 1 / 4)
        self.nodes = Nodes(runtime, [node.rstrip("/") for node in nodes], zone, self.headers, tls)

    async def send(self, call: Call, began: float | None = None, *, is_retry: bool = False) -> Answer:
        """Makes one call, as `retry` does."""
        if call.key is not None and not (call.key.isascii() and call.key.isprintable()):
            raise invalid("the key has a character that is not printable ASCII")
        headers = self.headers if call.key is None else self.headers | {"Idempotency-Key": call.key}
        request = Request(call.lane, call.method, call.path, headers, None if call.text is None else call.text.encode())

        async def attempt(node: str, timeout: float) -> Result:
            try:
                result = judge(await self.nodes.request(node, request, timeout, is_prompt=not call.is_patient), call.form, call.about)
            except (*ERRORS, ValueError) as error:
                result = Failure.of(error)
            if node == leader and isinstance(result, Failure):
                self.nodes.forget_leader(call.account)
            return result

        began, leader = began or time.monotonic(), self.nodes.leader(call.account, call.lane)
        return await self.retry(attempt, began, chosen=leader, lane=call.lane, node_wait=call.node_wait, is_retry=is_retry)

    async def retry(
        self,
        attempt: Callable[[str, float], Awaitable[Result]],
        began: float,
        *,
        chosen: str | None = None,
        lane: Lane = "others",
        node_wait: float = 0,
        is_retry: bool = False,
    ) -> Answer:
        """Calls `attempt` with a node and its seconds until there is a success, or raises `Refused` or `NoAnswer`.

        A `chosen` node is asked first, and its answer does not draw other calls to it. Each attempt has `node_wait` seconds
        more than usual.
        """
        deadline = began + self.timeout
        attempt_timeout, backoff = self._attempt_timeout + node_wait, _MIN_BACKOFF
        is_brief, passes_first = self.timeout < 2 * attempt_timeout, self._suspects_first and random.random() < 0.5
        reason = "no node was asked"
        # The last reason that a node itself gave for waiting. It says more than a later silence, or refusal of the token.
        excuse: str | None = None
        admission = self._lanes[lane]

        async def enter() -> Place:
            try:
                return await admission.enter(deadline)
            except TimeoutError:
                raise NoAnswer(f"no answer in {self.timeout} s, behind this client's other calls; {with_excuse(reason, excuse)}") from None

        while True:
            retry_after, unauthorized, is_unsure, is_answered = 0.0, None, False, False
            # A call keeps its place for a whole round, so it does not queue again behind those that wait for a silent node.
            place: Place | None = await enter()
            try:
                for node in self._round(chosen, passes_first):
                    left = deadline - time.monotonic()
                    if left <= 0:
                        self._suspects_first |= is_brief
                        raise NoAnswer(f"no answer in {self.timeout} s; {with_excuse(reason, excuse)}")
                    result = await attempt(node, min(attempt_timeout, left, _MAX_ATTEMPT))
                    if isinstance(result, Failure):
                        if not result.is_from_node:
                            self.nodes.demote(node)
                        reason = f"{node}: {result.reason}"
                        excuse = reason if result.is_from_node else excuse
                        retry_after = max(retry_after, result.retry_after)
                        is_unsure |= result.may_have_arrived
                        is_retry |= is_unsure
                        if admission is self._lanes["history"] and place:
                            admission.leave(place, is_typical=False)
                            admission, place = self._repeats, None
                            place = await enter()
                    elif isinstance(result, Refused) and result.code == "unauthorized":
                        # A node that is cut off may not have heard of a new token.
                        unauthorized, reason = result, f"{node}: {result}"
                    else:
                        is_answered = True
                        if node != chosen:
                            self._suspects_first = False
                            self.nodes.promote(node)
                        if isinstance(result, Refused):
                            raise RefusedRetry(result.problem, result.replayed, excuse) if is_retry else result
                        return result
            finally:
                if place:
                    admission.leave(place, is_typical=is_answered and lane != "history")
            if unauthorized is not None and not is_unsure:
                raise RefusedRetry(unauthorized.problem, excuse=excuse) if is_retry else unauthorized
            pause = retry_after + random.uniform(0, backoff)
            await self.runtime.sleep(max(0, min(pause, deadline - time.monotonic())))
            backoff = min(2 * backoff, _MAX_BACKOFF)
            # If every node was too slow, the request itself may need longer.
            attempt_timeout = min(2 * attempt_timeout, self.timeout)

    def _round(self, chosen: str | None, passes_first: bool) -> Iterator[str]:
        """Each node once, by what is known of them at each step."""
        asked, passed = set[str](), self.nodes.order[0] if passes_first and chosen is None else None
        node = chosen if chosen and not self.nodes.is_resting(chosen) else None
        while node := node or next((other for other in self.nodes.order if other not in asked and other != passed), None):
            yield node
            asked.add(node)
            node = None
        if passed:
            yield passed
