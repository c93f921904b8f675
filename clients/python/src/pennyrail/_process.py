"""Keeps what a client has open apart for each process.

Invariant: a fork uses none of its parent's sockets, locks, tasks or unsent transfers. They are reached only through
`PerProcess.get`, and what that gives is never kept across a `yield`.
"""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class PerProcess(Generic[T]):
    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        # The last is in use. Those of ancestors are kept, since their finalizers would act on the ancestors' sockets.
        self._made = [(os.getpid(), make())]

    def get(self) -> T:
        if self._made[-1][0] != os.getpid():
            self._made.append((os.getpid(), self._make()))
        return self._made[-1][1]

    def own(self) -> list[T]:
        """All that this process has made. Threads that race in `get` may each have made one."""
        return [value for pid, value in self._made if pid == os.getpid()]
