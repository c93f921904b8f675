"""How a call can fail. A call that takes a key returns these inside `Unknown`, and every other call raises them."""

from .models import Problem, Unsearched


class Error(Exception):
    """The base of this package's exceptions."""


class Refused(Error):
    """A node answered with a problem that waiting will not mend. It says nothing about earlier attempts."""

    def __init__(self, problem: Problem, replayed: bool = False) -> None:
        super().__init__(problem)
        self.problem = problem
        self.code = problem["code"]
        self.replayed = replayed

    def __str__(self) -> str:
        return f"{self.code}: {self.problem['detail']}"


class NoAnswer(Error):
    """No node could answer before the deadline. The call may have taken effect, and it is safe to repeat."""


class Incomplete(Error):
    """A search has not covered all of the history, so a transfer that it has not given may still exist."""

    def __init__(self, unsearched: Unsearched) -> None:
        super().__init__(unsearched)
        self.unsearched = unsearched

    def __str__(self) -> str:
        return f"not searched before {self.unsearched['until']}: {self.unsearched['detail']}"
