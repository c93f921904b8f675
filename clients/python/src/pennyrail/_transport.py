"""Sends a request to one node after another, until one of them answers it.

Invariant: every attempt has the same key and the same contents, and only what has the ledger's own form counts as an
answer: a success with its call's fields, or a problem with a known code and that code's status. So a proxy's own
page is never taken for a success or a rejection, and neither is a later version's code or the outcome of another key.
A refusal says whether an earlier attempt may have reached a node, which may act on it yet.
"""

import json
import random
import re
import ssl
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias, TypeGuard, get_args

from ._admission import Admission
from ._connections import ERRORS, ConnectError, Connections, Lane, Request, Response
from ._runtime import Runtime
from .errors import NoAnswer, Refused
from .models import STATUSES, Problem

# The statuses after which another node, or the same one later, may answer differently.
_TRANSIENT = (408, 429, 503)

# The bounds, in seconds, of the exponential backoff between rounds over the nodes.
_MIN_BACKOFF = 0.05
_MAX_BACKOFF = 2.0

# The most seconds that one attempt is given. A socket refuses a timeout that is too large.
_MAX_ATTEMPT = 86_400.0

# The fields that a call's success has, or None if it has no body, and names its key in a header.
Form: TypeAlias = set[str] | None

# It writes a NaN or an infinity as such, which a node refuses.
encode = json.JSONEncoder(separators=(",", ":")).encode


@dataclass(slots=True)
class Answer:
    body: Any
    replayed: bool


@dataclass(frozen=True)
class Failure:
    reason: str
    retry_after: float = 0
    may_have_arrived: bool = True
    is_from_node: bool = False

    @staticmethod
    def of(error: Exception) -> "Failure":
        return Failure(repr(error), may_have_arrived=not isinstance(error, ConnectError))


# What came of asking one node.
Result: TypeAlias = Answer | Refused | Failure


class RefusedRetry(Refused):
    """A refusal that came after an attempt which may have taken effect, or may yet."""

    def __init__(self, problem: Problem, replayed: bool = False, excuse: str | None = None) -> None:
        super().__init__(problem, replayed)
        self._excuse = excuse

    def unanswered(self) -> NoAnswer:
        return NoAnswer(f"an attempt may have taken effect, or may yet; a later one got {_with_excuse(str(self), self._excuse)}")


class Transport:
    def __init__(
        self, runtime: Runtime, nodes: Sequence[str], token: str, timeout: float, attempt_timeout: float, tls: ssl.SSLContext
    ) -> None:
        nodes = [node.strip() for node in nodes]
        if not nodes or not all(re.fullmatch(r"https?://[^\s,?#]+", node) for node in nodes):
            raise ValueError("give a list of one or more nodes, each like http://127.0.0.1:7101")
        # The node that last answered, and then the others in the order in which they are asked. It keeps its place when it is
        # silent, since the request may be what is slow. Threads share the list, so it is replaced, and never changed in place.
        self.nodes = [node.rstrip("/") for node in nodes]
        # Whether a call with no time for two nodes has run out of it since the last answer. Half of the calls then ask the
        # first node last. They are chosen by chance, so that no pattern of calls keeps in step with the choice.
        self._suspects_first = False
        self.timeout = timeout
        self._attempt_timeout = attempt_timeout
        token = token.removeprefix("\ufeff").strip()
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.runtime = runtime
        self._lanes = {lane: Admission(runtime) for lane in get_args(Lane)}
        self.connections = Connections(runtime, self.nodes, tls)

    async def send(
        self,
        method: str,
        path: str,
        form: Form,
        text: str | None = None,
        key: str | None = None,
        *,
        about: str | None = None,
        lane: Lane = "others",
        node_wait: float = 0,
        began: float | None = None,
    ) -> Answer:
        """Makes one call, as `retry` does. A success must name the key that the call is `about`, if any."""
        headers = self.headers if key is None else self.headers | {"Idempotency-Key": key}
        request = Request(lane, method, path, headers, None if text is None else text.encode())

        async def attempt(node: str, timeout: float) -> Result:
            try:
                return judge(await self.connections.request(node, request, timeout), form, about)
            except (*ERRORS, ValueError) as error:
                return Failure.of(error)

        return await self.retry(attempt, began or time.monotonic(), lane=lane, node_wait=node_wait)

    async def retry(
        self,
        attempt: Callable[[str, float], Awaitable[Result]],
        began: float,
        *,
        chosen: str | None = None,
        lane: Lane = "others",
        node_wait: float = 0,
    ) -> Answer:
        """Calls `attempt` with a node and its seconds until there is a success, or raises `Refused` or `NoAnswer`.

        A `chosen` node is asked first, and its answer does not draw other calls to it. `node_wait` is how long a sound
        node may itself wait.
        """
        deadline = began + self.timeout
        attempt_timeout, backoff = self._attempt_timeout + node_wait, _MIN_BACKOFF
        is_brief, passes_first = self.timeout < 2 * attempt_timeout, self._suspects_first and random.random() < 0.5
        reason, is_retry = "no node was asked", False
        # The last reason that a node itself gave for waiting. It says more than a later silence, or refusal of the token.
        excuse: str | None = None
        while True:
            retry_after, unauthorized, is_unsure, is_answered = 0.0, None, False, False
            # A call keeps its place for a whole round, so it does not queue again behind those that wait for a silent node.
            try:
                place = await self._lanes[lane].enter(deadline)
            except TimeoutError:
                raise NoAnswer(f"no answer in {self.timeout} s, behind this client's other calls; {_with_excuse(reason, excuse)}") from None
            try:
                first, *others = self.nodes if chosen is None else [chosen, *self._others(chosen)]
                for node in [*others, first] if passes_first and chosen is None else [first, *others]:
                    left = deadline - time.monotonic()
                    if left <= 0:
                        self._suspects_first |= is_brief
                        raise NoAnswer(f"no answer in {self.timeout} s; {_with_excuse(reason, excuse)}")
                    result = await attempt(node, min(attempt_timeout, left, _MAX_ATTEMPT))
                    if isinstance(result, Failure):
                        if not result.is_from_node and node != self.nodes[0]:
                            self.nodes = [*self._others(node), node]
                        reason = f"{node}: {result.reason}"
                        excuse = reason if result.is_from_node else excuse
                        retry_after = max(retry_after, result.retry_after)
                        is_unsure |= result.may_have_arrived
                        is_retry |= is_unsure
                    elif isinstance(result, Refused) and result.code == "unauthorized":
                        # A node that is cut off may not have heard of a new token.
                        unauthorized, reason = result, f"{node}: {result}"
                    else:
                        is_answered = True
                        if node != chosen:
                            self.nodes, self._suspects_first = [node, *self._others(node)], False
                        if isinstance(result, Refused):
                            raise RefusedRetry(result.problem, result.replayed, excuse) if is_retry else result
                        return result
            finally:
                self._lanes[lane].leave(place, is_typical=is_answered and lane != "history")
            if unauthorized is not None and not is_unsure:
                raise RefusedRetry(unauthorized.problem, excuse=excuse) if is_retry else unauthorized
            pause = retry_after + random.uniform(0, backoff)
            await self.runtime.sleep(max(0, min(pause, deadline - time.monotonic())))
            backoff = min(2 * backoff, _MAX_BACKOFF)
            # If every node was too slow, the request itself may need longer.
            attempt_timeout = min(2 * attempt_timeout, self.timeout)

    def _others(self, node: str) -> list[str]:
        return [other for other in self.nodes if other != node]


def judge(response: Response, form: Form, key: str | None) -> Result:
    """Raises a `ValueError` if it is not JSON."""
    status, fields = response.status, response.headers
    body = {} if status == 204 else json.loads(response.content)
    replayed = fields.get("idempotent-replayed") == "true"
    if is_success(body, status, form) and _is_about(key, fields.get("idempotency-key") if form is None else body.get("id")):
        return Answer(body, replayed)
    # Of the problems, only a rejection names its key.
    if not _is_about(key, fields.get("idempotency-key", key)):
        return Failure(f"a {status} that is about another key")
    retry_after = fields.get("retry-after", "")
    return judge_problem(body, status, replayed, int(retry_after) if retry_after.isdecimal() else 0)


def judge_problem(body: Any, status: int, replayed: bool, retry_after: float) -> Refused | Failure:
    if not _is_problem(body, status):
        return Failure(f"a {status} that is not the ledger's")
    is_known = STATUSES.get(body["code"]) == status
    reason = body["detail"] if is_known else f"a {status} with the unknown code {body['code']}: {body['detail']}"
    if status in _TRANSIENT:
        return Failure(reason, retry_after, is_from_node=is_known)
    return Refused(body, replayed) if is_known else Failure(reason)


def _with_excuse(reason: str, excuse: str | None) -> str:
    return reason if excuse in (None, reason) else f"{reason}; before that, {excuse}"


def _is_about(key: str | None, named: object) -> bool:
    return key is None or isinstance(named, str) and _digits(named) == _digits(key)


def _digits(key: str) -> str:
    """A node takes a key in any of the ways to write a UUID, and names it in one."""
    return re.sub(r'urn:uuid:|[-{}"\s]', "", key.lower())


def is_success(body: Any, status: int, form: Form) -> bool:
    if form is None:
        return status == 204
    return status in (200, 201) and isinstance(body, dict) and form <= body.keys()


def _is_problem(body: Any, status: int) -> TypeGuard[Problem]:
    return (
        isinstance(body, dict)
        and body.get("status") == status
        and isinstance(body.get("code"), str)
        and isinstance(body.get("detail"), str)
    )
