"""What can become of a key. Only after `Rejected` is it safe to pay again with a new one."""

from dataclasses import dataclass
from typing import Generic, NoReturn, TypeAlias, TypeVar

from .errors import NoAnswer, Refused
from .models import Problem, RejectionCode

T = TypeVar("T")


class _NoTruthValue:
    def __bool__(self) -> NoReturn:
        # Otherwise `if client.transfer(...)` would take a rejection for a payment.
        raise TypeError("an outcome is neither true nor false; match on its class")


@dataclass(frozen=True)
class Committed(_NoTruthValue, Generic[T]):
    """It has been done, exactly once. `replayed` means that an earlier attempt did it."""

    value: T
    replayed: bool


@dataclass(frozen=True)
class Rejected(_NoTruthValue):
    """This key has not moved money and never will. To try again, mend the cause and take a new key."""

    code: RejectionCode
    problem: Problem
    replayed: bool


@dataclass(frozen=True)
class Conflict(_NoTruthValue):
    """The key was used with other contents, and may have paid with those. Ask `Client.look_up` before paying again."""

    problem: Problem


@dataclass(frozen=True)
class Unknown(_NoTruthValue):
    """It may have been done, or may be yet. Send it again with the same key, after mending whatever was `Refused`."""

    cause: NoAnswer | Refused


Outcome: TypeAlias = Committed[T] | Rejected | Conflict | Unknown
