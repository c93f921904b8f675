"""The two ways to wait: by blocking a thread, and on asyncio.

All else is written once, as coroutines that wait only through a `Runtime`. On `Threads` they never suspend, so
`run_blocking` runs one to its end with no event loop.
"""

import asyncio
import os
import selectors
import socket
import ssl
import sys
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager
from queue import Empty, SimpleQueue
from typing import Any, Protocol, TypeVar, cast

from ._dial import Dialler

T = TypeVar("T")

# Tasks cost so little that a program may have more of them than it may have open files.
_MAX_ASYNCIO_REQUESTS = 256

# It takes one system call for any descriptor. Windows lacks it.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class Stream(Protocol):
    """A connection. Deadlines are by `time.monotonic`, and every failure is an `OSError`."""

    async def read(self, deadline: float) -> bytes: ...

    async def write(self, data: bytes, deadline: float) -> None: ...

    def has_ended(self) -> bool:
        """Whether the node has closed it while it was idle."""

    def close(self) -> None: ...


class Runtime(Protocol):
    # How many calls of each lane may be under way, if there is a limit.
    max_calls: int | None
    # How many more may be stuck. Each keeps a connection open.
    max_stuck_calls: int

    async def connect(self, host: str, port: int, tls: ssl.SSLContext | None, deadline: float) -> Stream: ...

    async def sleep(self, seconds: float) -> None: ...

    def spawn(self, work: Coroutine[Any, Any, None], then: Callable[[], None], *, is_optional: bool = False) -> None:
        """Calls `then` however the work ends. A task that is cancelled before its first step runs no `finally` of its own.

        If nothing can be started, the work is done before this returns, or not at all if it `is_optional`.
        """

    async def cancel_tasks(self) -> None: ...

    def promise(self, deadline: float | None = None) -> tuple[Callable[[Any], None], Awaitable[Any]]:
        """A function that is to be called once, and what waits for its argument, or raises a `TimeoutError`."""


def run_blocking(work: Coroutine[Any, Any, T]) -> T:
    try:
        work.send(None)
    except StopIteration as end:
        return cast(T, end.value)
    raise AssertionError("a coroutine suspended on a runtime that blocks")


def _time_left(deadline: float) -> float:
    left = deadline - time.monotonic()
    if left <= 0:
        raise TimeoutError("timed out")
    return left


def _max_open_files() -> int:
    """Windows has no such limit for sockets, but only so many ports."""
    return 16_384 if sys.platform == "win32" else os.sysconf("SC_OPEN_MAX")


class _BlockingStream:
    def __init__(self, connection: socket.socket) -> None:
        self._socket = connection

    async def read(self, deadline: float) -> bytes:
        self._socket.settimeout(_time_left(deadline))
        return self._socket.recv(1 << 16)

    async def write(self, data: bytes, deadline: float) -> None:
        self._socket.settimeout(_time_left(deadline))
        self._socket.sendall(data)

    def has_ended(self) -> bool:
        with _Selector() as selector:
            selector.register(self._socket, selectors.EVENT_READ)
            return bool(selector.select(0))

    def close(self) -> None:
        self._socket.close()


class Threads:
    def __init__(self) -> None:
        self.max_calls: int | None = None
        self.max_stuck_calls = 0
        self._dialler = Dialler()

    async def connect(self, host: str, port: int, tls: ssl.SSLContext | None, deadline: float) -> Stream:
        connection = self._dialler.connect(host, port, lambda: _time_left(deadline))
        if tls is None:
            return _BlockingStream(connection)
        # Wrapping takes the descriptor over, so this closes it only after a failure.
        with connection:
            connection.settimeout(_time_left(deadline))
            return _BlockingStream(tls.wrap_socket(connection, server_hostname=host))

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def spawn(self, work: Coroutine[Any, Any, None], then: Callable[[], None], *, is_optional: bool = False) -> None:
        def run() -> None:
            try:
                run_blocking(work)
            finally:
                then()

        try:
            threading.Thread(target=run, daemon=True).start()
        except RuntimeError:
            # The process is at its limit of threads, or is running its exit handlers.
            if is_optional:
                work.close()
                then()
            else:
                run()

    async def cancel_tasks(self) -> None:
        """A thread cannot be cancelled. Each ends by its deadline."""

    def promise(self, deadline: float | None = None) -> tuple[Callable[[Any], None], Awaitable[Any]]:
        box: SimpleQueue[Any] = SimpleQueue()

        async def wait() -> Any:
            try:
                return box.get(timeout=None if deadline is None else _time_left(deadline))
            except Empty:
                raise TimeoutError("timed out") from None

        return box.put, wait()


@asynccontextmanager
async def _timeout_after_cancellations(seconds: float) -> AsyncIterator[None]:
    """Before Python 3.11.3, a timeout raises `CancelledError` in a task that was cancelled earlier, and is now cleaning up."""
    task = cast("asyncio.Task[Any]", asyncio.current_task())
    earlier, limit = task.cancelling(), asyncio.timeout(seconds)
    try:
        async with limit:
            yield
    except asyncio.CancelledError:
        if limit.expired() and task.cancelling() <= earlier:
            raise TimeoutError("timed out") from None
        raise


_within = asyncio.timeout if sys.version_info >= (3, 11, 3) else _timeout_after_cancellations


class _AsyncioStream:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    async def read(self, deadline: float) -> bytes:
        seconds = _time_left(deadline)
        try:
            return await self._read_within(seconds)
        except TimeoutError:
            # A loop that has been busy meets the answer and the deadline in one turn. The node was not silent.
            return await self._read_within(0)

    async def _read_within(self, seconds: float) -> bytes:
        async with _within(seconds):
            return await self._reader.read(1 << 20)

    async def write(self, data: bytes, deadline: float) -> None:
        # The transport keeps what the socket has no room for, and the read that follows has the deadline.
        _time_left(deadline)
        self._writer.write(data)

    def has_ended(self) -> bool:
        return self._reader.at_eof() or self._writer.is_closing()

    def close(self) -> None:
        if not self._writer.is_closing():
            self._writer.transport.abort()


class _Promise(asyncio.Future[Any]):
    """A burst has one for each call, so it is made of few objects: the garbage collector goes over them all many times."""

    timer: asyncio.TimerHandle | None = None

    def resolve(self, value: Any) -> None:
        if self.timer:
            self.timer.cancel()
        if not self.done():
            self.set_result(value)

    def expire(self) -> None:
        if not self.done():
            self.set_exception(TimeoutError("timed out"))


class Asyncio:
    def __init__(self) -> None:
        self.max_calls: int | None = _MAX_ASYNCIO_REQUESTS
        # In the three lanes of calls together they take at most three quarters of the files that the process may open.
        self.max_stuck_calls = max(0, _max_open_files() // 4 - _MAX_ASYNCIO_REQUESTS)
        self._dialler = Dialler()
        # In the loop's own executor, dialling a silent node would hold up the rest of the program.
        self._dialling = ThreadPoolExecutor(_MAX_ASYNCIO_REQUESTS)
        self._tasks: set[asyncio.Task[None]] = set()

    async def connect(self, host: str, port: int, tls: ssl.SSLContext | None, deadline: float) -> Stream:
        async with _within(_time_left(deadline)):
            dialled = self._dialling.submit(self._dialler.connect, host, port, lambda: _time_left(deadline))
            connection, name = await asyncio.wrap_future(dialled), host if tls else None
            return _AsyncioStream(*await asyncio.open_connection(sock=connection, ssl=tls, server_hostname=name))

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def spawn(self, work: Coroutine[Any, Any, None], then: Callable[[], None], *, is_optional: bool = False) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda _: then())

    def promise(self, deadline: float | None = None) -> tuple[Callable[[Any], None], Awaitable[Any]]:
        loop = asyncio.get_running_loop()
        promise = _Promise(loop=loop)
        if deadline is not None:
            promise.timer = loop.call_later(deadline - time.monotonic(), promise.expire)
        return promise.resolve, promise

    async def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
