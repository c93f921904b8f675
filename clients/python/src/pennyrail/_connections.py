"""Keeps HTTP connections open from one request to the next.

Invariant: a request ends by its deadline however slowly its answer arrives, and a connection is used again only
after a whole answer.
"""

import math
import ssl
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Literal, TypeAlias, get_args
from urllib.parse import urlsplit

import h11

from ._pool import Pool
from ._runtime import Runtime, Stream

# What a request can end in, besides an answer. An `OSError` includes a `TimeoutError` and an `SSLError`.
ERRORS = (h11.ProtocolError, OSError)

# A call waits for admission or a connection only behind those of its own lane. A read of history may wait long, for the archive or an event.
Lane: TypeAlias = Literal["transfers", "history", "others", "greetings"]

# The type of an answer that comes a line at a time.
LINES = "application/x-ndjson"

# With this option a node gives a sign of life for a slow request.
_PULSE = "pennyrail-pulse"
_MAX_QUICK_BYTES = 10_000

# A request learns within this many seconds that it has been abandoned, or later the longer it has waited.
_MIN_READ_TIMEOUT = 0.02


class _AbandonedError(ConnectionError):
    pass


class ConnectError(OSError):
    """A failure that came before any of the request was sent."""


@dataclass(frozen=True)
class Request:
    lane: Lane
    method: str
    path: str
    headers: Mapping[str, str]
    content: bytes | None
    # It is given each line of an answer of the type `LINES` as it arrives. The response then has only what follows the last.
    on_line: Callable[[bytes], None] | None = None


@dataclass
class Response:
    status: int
    # The names are in lower case.
    headers: dict[str, str]
    content: bytes = b""


@dataclass
class Contact:
    # When a node last said anything, and when it last began a success.
    heard: float = -math.inf
    served: float = -math.inf
    # Whether it gives pulses, which it does not through a proxy.
    pulses: bool = False
    # When each request that is under way left. It is None for one so long that its way may take a while.
    sent: dict[object, float | None] = field(default_factory=dict)


class _Connection:
    def __init__(self, stream: Stream, contact: Contact) -> None:
        self.stream = stream
        # Why its request's caller is to wait no longer.
        self.abandonment: str | None = None
        self._contact = contact
        self._http = h11.Connection(h11.CLIENT)

    async def exchange(self, host: str, target: str, request: Request, deadline: float) -> Response:
        headers = [("Host", host), ("Connection", f"keep-alive, {_PULSE}"), *request.headers.items()]
        if request.content is not None:
            headers.append(("Content-Length", str(len(request.content))))
        head = h11.Request(method=request.method, target=target, headers=headers)
        data = self._http.send(head) + self._http.send(h11.Data(request.content or b""))
        # An answer may say why the request was cut short.
        with suppress(OSError):
            await self.stream.write(data + self._http.send(h11.EndOfMessage()), deadline)

        return await self.receive(request.on_line, deadline, may_abandon=True)

    async def receive(self, on_line: Callable[[bytes], None] | None, deadline: float, *, may_abandon: bool) -> Response:
        began, response = time.monotonic(), Response(0, {})
        while not isinstance(event := self._http.next_event(), h11.EndOfMessage):
            if event is h11.NEED_DATA:
                if data := await (self._read_unless_abandoned(began, deadline) if may_abandon else self.stream.read(deadline)):
                    self._contact.heard = time.monotonic()
                self._http.receive_data(data)
            elif isinstance(event, h11.Data):
                response.content += event.data
                if on_line and (response.status, response.headers.get("content-type")) == (200, LINES):
                    *lines, response.content = response.content.split(b"\n")
                    for line in lines:
                        on_line(line)
            elif isinstance(event, h11.Response):
                fields = {name.decode("latin-1"): value.decode("latin-1") for name, value in event.headers}
                response = Response(event.status_code, fields)
                self._contact.pulses = fields.get("connection") == _PULSE
                if response.status in (200, 201):
                    self._contact.served = self._contact.heard
            elif not isinstance(event, h11.InformationalResponse):
                raise ConnectionError("the connection closed without an answer")
        return response

    async def _read_unless_abandoned(self, began: float, deadline: float) -> bytes:
        """Only closing the connection could wake a thread that reads, so this looks up now and then."""
        while not self.abandonment:
            now = time.monotonic()
            try:
                return await self.stream.read(min(deadline, now + max(_MIN_READ_TIMEOUT, (now - began) / 8)))
            except TimeoutError:
                if time.monotonic() >= deadline:
                    raise
        raise _AbandonedError(self.abandonment)

    def prepare_for_next(self) -> bool:
        """Returns whether it can carry another request."""
        self.abandonment = None
        if {self._http.their_state, self._http.our_state} != {h11.DONE} or any(self._http.trailing_data):
            return False
        self._http.start_next_cycle()
        return True


class Connections:
    def __init__(self, runtime: Runtime, nodes: Iterable[str], tls: ssl.SSLContext) -> None:
        self._runtime = runtime
        self._tls = tls
        self.contacts = {node: Contact() for node in nodes}
        self._pools = dict[tuple[str, Lane], Pool[_Connection]]()
        for node in self.contacts:
            new_pool = partial(Pool, runtime, partial(self._connect, node), threading.Lock(), [])
            self._pools |= {(node, lane): new_pool() for lane in get_args(Lane)}

    async def request(self, node: str, request: Request, timeout: float) -> Response:
        """Returns the whole answer, or raises one of `ERRORS`."""
        began, url, pool = time.monotonic(), urlsplit(node), self._pools[node, request.lane]
        deadline, connection, is_abandoned = began + timeout, None, False
        try:
            connection = await pool.take(deadline)
            self.contacts[node].sent[connection] = time.monotonic() if len(request.content or b"") <= _MAX_QUICK_BYTES else None
            return await connection.exchange(url.netloc.rpartition("@")[2], url.path + request.path, request, deadline)
        except _AbandonedError:
            is_abandoned = True
            raise
        except ERRORS as error:
            if connection is None:
                raise ConnectError(error) from error
            pool.close_idle_since(began)
            raise
        finally:
            self.contacts[node].sent.pop(connection, None)
            give_back = partial(pool.give_back, connection, _Connection.prepare_for_next)
            if connection and is_abandoned:
                self._runtime.spawn(self._hear_out(connection, pool, began, deadline), give_back, is_optional=True)
            else:
                give_back()

    async def _hear_out(self, connection: _Connection, pool: Pool[_Connection], began: float, deadline: float) -> None:
        """Drops an abandoned request's answer. So a node that was only late costs no handshake, and is soon trusted again."""
        try:
            await connection.receive(None, deadline, may_abandon=False)
        except ERRORS:
            pool.close_idle_since(began)

    def is_ready(self, node: str, lane: Lane) -> bool:
        return self._pools[node, lane].is_ready()

    def is_in_use(self, node: str) -> bool:
        return self._pools[node, "greetings"].has_users()

    def abandon(self, node: str, reason: str) -> None:
        """Ends every caller's wait for this node."""
        for lane in get_args(Lane):
            self._pools[node, lane].abandon(reason)

    def close(self) -> None:
        for pool in self._pools.values():
            pool.close()

    async def _connect(self, node: str, deadline: float) -> _Connection:
        url = urlsplit(node)
        tls, usual_port = (self._tls, 443) if url.scheme == "https" else (None, 80)
        return _Connection(await self._runtime.connect(url.hostname or "", url.port or usual_port, tls, deadline), self.contacts[node])
