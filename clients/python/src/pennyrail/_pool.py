"""One lane's connections to one node.

A request that finds them all busy takes whichever is free first: one of those, or a spare that is dialled meanwhile.
So no request waits for a handshake beside an idle connection.

Its *size* is what its requests need at the usual speed of an answer. A stall does not change that, so it brings no storm
of handshakes. Beyond that size it dials only for requests that are overdue, since those ahead of them may be stuck.

A token may have only so many connections, so a lane borrows those that another has left idle for a while. If it has no
other request under way it borrows any. So a crowd of stuck requests, each of which loses its connection, takes none in use.

Invariant: while any request is overdue, a dial is under way, so none depends on a slow request's end.
No socket is touched under the lock: a thread would give up the interpreter there, and hold up every lane until it had it back.
"""

import math
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeVar, cast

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

# The size is so many connections, and twice as many more as are in use on average.
_MIN_SIZE = 3

# The seconds over which arrivals are counted, and after which a request that has no connection is overdue.
_WINDOW = 0.25

# With so many connections in use on average, a pool is worth growing for requests that could go to another node.
_MIN_LOAD = 0.25


class _HasStream(Protocol):
    stream: Stream
    abandonment: str | None


C = TypeVar("C", bound=_HasStream)


@dataclass(eq=False)
class _Waiter(Generic[C]):
    since: float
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
        # The connections that carry a request, and since when.
        self._in_use = dict[C, float]()
        self._dials = 0
        self._is_timed = False
        # The recent requests, each of which counts less as it ages, and when the last came.
        self._arrivals, self._last_arrival = 0.0, 0.0
        # The seconds for which a request usually has its connection.
        self._usual = math.inf
        # It takes no connection that has been idle since this time.
        self._doubts_until = 0.0
        self._is_closed = False
        # They are closed once the lock is free.
        self._unwanted = deque[C]()

    async def take(self, deadline: float) -> C:
        """`give_back` must follow, even if this raises."""
        now = time.monotonic()
        with self._lock:
            self._users += 1
            self._is_closed = False
            self._arrivals, self._last_arrival = self._recent_arrivals(now) + 1, now
            connection, waiting = self._take_or_queue(now, deadline)
        while connection and connection.stream.has_ended():
            with self._lock:
                del self._in_use[connection]
                self._unwanted.append(connection)
                connection, waiting = self._take_or_queue(now, deadline)
        if waiting:
            return await self._wait(*waiting)
        self._close_unwanted()
        return cast(C, connection)

    def _take_or_queue(self, now: float, deadline: float) -> tuple[C, None] | tuple[None, tuple[_Waiter[C], Awaitable[None]]]:
        for lane in self, *self._lanes:
            if connection := self._take_idle(lane, only_if_free=lane is not self and self._users > 1):
                self._in_use[connection] = now
                return connection, None
        wake, woken = self._runtime.promise(deadline)
        self._waiters.append(_Waiter(now, deadline, wake, TimeoutError()))
        return None, (self._waiters[-1], woken)

    def _close_unwanted(self) -> None:
        # Another thread may take the last.
        while self._unwanted:
            with suppress(IndexError):
                self._unwanted.pop().stream.close()

    def give_back(self, connection: C | None, can_go_on: Callable[[C], bool]) -> None:
        """Ends a request."""
        with self._lock:
            self._users -= 1
            if connection is None:
                return
            took = time.monotonic() - self._in_use.pop(connection)
            if is_kept := can_go_on(connection):
                # One slow answer moves it by a sixteenth at most.
                self._usual = took if self._usual == math.inf else self._usual + (min(took, 2 * self._usual) - self._usual) / 16
                self._offer(connection, _KEEP_ALIVE)
            else:
                self._unwanted.append(connection)
        self._close_unwanted()
        if not is_kept:
            self._dial_if_short()

    def is_ready(self) -> bool:
        """Whether a request would find an idle connection, or the pool is so busy that it should have another."""
        now = time.monotonic()
        with self._lock:
            lanes = [self] if self._users else self._lanes
            has_idle = any(lane._idle and self._doubts_until < lane._idle[-1][1] and now < lane._idle[-1][2] for lane in lanes)
            return has_idle or bool(self._in_use) and _MIN_LOAD <= self._load(now) < math.inf

    def has_users(self) -> bool:
        """Whether any lane of the node has."""
        return any(lane._users for lane in self._lanes)

    def abandon(self, reason: str) -> None:
        with self._lock:
            while self._waiters:
                self._offer(ConnectionError(reason))
            for connection in self._in_use:
                connection.abandonment = reason

    def close_idle_since(self, began: float) -> None:
        """A request that began then has lost its connection. Those that have carried no answer since may be as dead."""
        with self._lock:
            self._doubts_until = max(self._doubts_until, began)
            while self._idle and self._idle[0][1] <= began:
                self._unwanted.append(self._idle.popleft()[0])
        self._close_unwanted()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            while self._idle:
                self._unwanted.append(self._idle.pop()[0])
        self._close_unwanted()

    async def _wait(self, waiter: _Waiter[C], woken: Awaitable[None]) -> C:
        try:
            self._close_unwanted()
            self._dial_if_short()
            await woken
        except BaseException:
            with self._lock:
                if waiter in self._waiters:
                    self._waiters.remove(waiter)
                elif not isinstance(waiter.result, Exception):
                    del self._in_use[waiter.result]
                    self._offer(waiter.result)
            self._close_unwanted()
            raise
        if isinstance(waiter.result, Exception):
            raise waiter.result
        return waiter.result

    def _recent_arrivals(self, now: float) -> float:
        return self._arrivals * math.exp(min(0, self._last_arrival - now) / _WINDOW)

    def _load(self, now: float) -> float:
        """How many connections are in use on average, by Little's law. It is infinite until the first answer."""
        return math.inf if self._usual == math.inf else self._recent_arrivals(now) / _WINDOW * self._usual

    def _dial_if_short(self) -> None:
        while work := self._next_step():
            self._runtime.spawn(*work)

    def _next_step(self) -> tuple[Coroutine[Any, Any, None], Callable[[], None]] | None:
        """A dial, or else a wait until the next request is overdue."""
        with self._lock:
            now, covered = time.monotonic(), self._dials * _REQUESTS_PER_DIAL
            if covered >= len(self._waiters) or self._dials >= _MAX_DIALS:
                return None
            early = self._waiters[covered].since + _WINDOW - now
            if early > 0 and len(self._in_use) + self._dials + 1 > _MIN_SIZE + 2 * self._load(now):
                if self._is_timed:
                    return None
                self._is_timed = True
                return self._runtime.sleep(early), self._end_wait
            if (deadline := max(waiter.deadline for waiter in self._waiters)) <= now:
                return None
            self._dials += 1
            return self._dial(deadline), self._end_dial

    def _end_wait(self) -> None:
        self._is_timed = False
        self._dial_if_short()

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
        self._close_unwanted()

    def _end_dial(self) -> None:
        with self._lock:
            self._dials -= 1
        self._dial_if_short()

    def _offer(self, result: C | Exception, keep_alive: float = _SPARE_KEEP_ALIVE) -> None:
        if self._waiters:
            waiter = self._waiters.popleft()
            waiter.result = result
            if not isinstance(result, Exception):
                self._in_use[result] = time.monotonic()
            waiter.wake(None)
        elif isinstance(result, Exception):
            return
        elif self._is_closed:
            self._unwanted.append(result)
        else:
            self._idle.append((result, now := time.monotonic(), now + keep_alive))

    def _take_idle(self, lane: "Pool[C]", *, only_if_free: bool) -> C | None:
        now, idle = time.monotonic(), lane._idle
        while idle and idle[0][2] <= now:
            self._unwanted.append(idle.popleft()[0])
        end, used_by = (0, now - _RESERVED_FOR) if only_if_free else (-1, now)
        while idle and self._doubts_until < idle[end][1] <= used_by:
            connection, _, until = idle[end]
            del idle[end]
            if now < until:
                return connection
            self._unwanted.append(connection)
        return None
