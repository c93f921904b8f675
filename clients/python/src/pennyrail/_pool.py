"""One lane's connections to one node.

A request that finds them all busy takes whichever is free first: one of those, or a spare that is dialled meanwhile.
So no request waits for a handshake beside an idle connection, and a node's stall does not bring a dial for each call.

A token may have only so many connections, so a lane borrows those that another has left idle for a while. If it has no
other request under way it borrows any. So a crowd of stuck requests, each of which loses its connection, takes none in use.

Invariant: while any request waits, a dial is under way, so none depends on a slow request's end.
"""

import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from ._runtime import Runtime, Stream

# The seconds for which an idle connection is kept, and a spare that has yet to show a token. Each is well short of the time
# after which a node or a usual proxy closes it.
_KEEP_ALIVE = 30.0
_SPARE_KEEP_ALIVE = 5.0

# The seconds after which an idle connection is free for every lane.
_RESERVED_FOR = 1.0

# One spare is dialled for so many requests that wait, up to a limit.
_REQUESTS_PER_DIAL = 4
_MAX_DIALS = 32


class _HasStream(Protocol):
    stream: Stream


C = TypeVar("C", bound=_HasStream)


@dataclass(eq=False)
class _Waiter(Generic[C]):
    deadline: float
    wake: Callable[[None], None]
    result: C | Exception


class Pool(Generic[C]):
    def __init__(self, runtime: Runtime, connect: Callable[[float], Awaitable[C]], lock: threading.Lock, lanes: "list[Pool[C]]") -> None:
        """It joins the node's other `lanes`, which have the same `lock`."""
        lanes.append(self)
        self._runtime = runtime
        self._connect = connect
        self._lock = lock
        self._lanes = lanes
        # Each with the time since which it has been idle, and that until which it is kept. The most recently used is last.
        self._idle = deque[tuple[C, float, float]]()
        self._waiters = deque[_Waiter[C]]()
        # The requests that have a connection or want one.
        self._users = 0
        self._dials = 0
        # It takes no connection that has been idle since this time.
        self._doubts_until = 0.0
        self._is_closed = False

    async def take(self, deadline: float) -> C:
        """`give_back` must follow, even if this raises."""
        with self._lock:
            self._users += 1
            self._is_closed = False
            is_alone = self._users == 1
            for lane in self, *self._lanes:
                if connection := lane._take_idle(self._doubts_until, only_if_free=lane is not self and not is_alone):
                    return connection
            if not is_alone:
                wake, woken = self._runtime.promise(deadline)
                waiter: _Waiter[C] = _Waiter(deadline, wake, TimeoutError())
                self._waiters.append(waiter)
        return await (self._connect(deadline) if is_alone else self._wait(waiter, woken))

    def give_back(self, connection: C | None) -> None:
        """Ends a request. Its connection is given only if it can carry another."""
        with self._lock:
            self._users -= 1
            if connection:
                self._offer(connection, _KEEP_ALIVE)

    def close_idle_since(self, began: float) -> None:
        """A request that began then has lost its connection. Those that have carried no answer since may be as dead."""
        with self._lock:
            self._doubts_until = max(self._doubts_until, began)
            while self._idle and self._idle[0][1] <= began:
                self._idle.popleft()[0].stream.close()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            while self._idle:
                self._idle.pop()[0].stream.close()

    async def _wait(self, waiter: _Waiter[C], woken: Awaitable[None]) -> C:
        try:
            self._dial_if_short()
            await woken
        except BaseException:
            with self._lock:
                if waiter in self._waiters:
                    self._waiters.remove(waiter)
                elif not isinstance(waiter.result, Exception):
                    self._offer(waiter.result)
            raise
        if isinstance(waiter.result, Exception):
            raise waiter.result
        return waiter.result

    def _dial_if_short(self) -> None:
        with self._lock:
            if self._dials * _REQUESTS_PER_DIAL >= len(self._waiters) or self._dials == _MAX_DIALS:
                return
            deadline = max(waiter.deadline for waiter in self._waiters)
            if deadline <= time.monotonic():
                return
            self._dials += 1
        self._runtime.spawn(self._dial(deadline), self._end_dial)

    async def _dial(self, deadline: float) -> None:
        result: C | Exception
        try:
            result = await self._connect(deadline)
        except TimeoutError:
            # Requests that came after this dial began have time for another.
            return
        except Exception as error:
            result = error
        with self._lock:
            self._offer(result)

    def _end_dial(self) -> None:
        with self._lock:
            self._dials -= 1
        self._dial_if_short()

    def _offer(self, result: C | Exception, keep_alive: float = _SPARE_KEEP_ALIVE) -> None:
        if self._waiters:
            waiter = self._waiters.popleft()
            waiter.result = result
            waiter.wake(None)
        elif isinstance(result, Exception):
            return
        elif self._is_closed:
            result.stream.close()
        else:
            self._idle.append((result, now := time.monotonic(), now + keep_alive))

    def _take_idle(self, used_after: float, *, only_if_free: bool) -> C | None:
        now = time.monotonic()
        while self._idle and self._idle[0][2] <= now:
            self._idle.popleft()[0].stream.close()
        end, used_by = (0, now - _RESERVED_FOR) if only_if_free else (-1, now)
        while self._idle and used_after < self._idle[end][1] <= used_by:
            connection, _, until = self._idle[end]
            del self._idle[end]
            if now < until and not connection.stream.has_ended():
                return connection
            connection.stream.close()
        return None
