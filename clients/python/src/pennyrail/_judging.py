"""Says what an answer means.

Invariant: only what has the ledger's own form counts as an answer: a success with its call's fields, or a problem with a
known code and that code's status. So a proxy's own page is never taken for a success or a rejection, and neither is a
later version's code or the outcome of another key.
"""

import json
import re
from dataclasses import dataclass
from typing import Any, TypeAlias, TypeGuard

from ._connections import ConnectError, Response
from .errors import NoAnswer, Refused
from .models import STATUSES, Problem

# The statuses after which another node, or the same one later, may answer differently.
_TRANSIENT = (408, 429, 503)

# The fields that a call's success has, or None if it has no body, and names its key in a header.
Form: TypeAlias = set[str] | None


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
        return NoAnswer(f"an attempt may have taken effect, or may yet; a later one got {with_excuse(str(self), self._excuse)}")


def judge(response: Response, form: Form, key: str | None) -> Result:
    """Raises a `ValueError` if it is not JSON."""
    status, fields = response.status, response.headers
    body, retry_after = None if status == 204 else json.loads(response.content), fields.get("retry-after", "")
    replayed, pause = fields.get("idempotent-replayed") == "true", int(retry_after) if retry_after.isdecimal() else 0
    return judge_parts(status, body, replayed, fields.get("idempotency-key"), pause, form, key)


def judge_parts(status: int, body: Any, replayed: bool, named: object, retry_after: float, form: Form, key: str | None) -> Result:
    """`named` is the key that the answer has beside its body, if any."""
    if _is_success(body, status, form) and _is_about(key, named if form is None else body.get("id")):
        return Answer(body, replayed)
    # Of the problems, only a rejection names its key.
    if named is not None and not _is_about(key, named):
        return Failure(f"a {status} that is about another key")
    return _judge_problem(body, status, replayed, retry_after)


def _judge_problem(body: Any, status: int, replayed: bool, retry_after: float) -> Refused | Failure:
    if not _is_problem(body, status):
        return Failure(f"a {status} that is not the ledger's")
    is_known = STATUSES.get(body["code"]) == status
    reason = body["detail"] if is_known else f"a {status} with the unknown code {body['code']}: {body['detail']}"
    if status in _TRANSIENT:
        return Failure(reason, retry_after, is_from_node=is_known)
    return Refused(body, replayed) if is_known else Failure(reason)


def with_excuse(reason: str, excuse: str | None) -> str:
    return reason if excuse in (None, reason) else f"{reason}; before that, {excuse}"


def _is_about(key: str | None, named: object) -> bool:
    return key is None or named == key or isinstance(named, str) and _digits(named) == _digits(key)


def _digits(key: str) -> str:
    """A node takes a key in any of the ways to write a UUID, and names it in one."""
    return re.sub(r'urn:uuid:|[-{}"\s]', "", key.lower())


def _is_success(body: Any, status: int, form: Form) -> bool:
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
