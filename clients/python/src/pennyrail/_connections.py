"""Keeps HTTP connections open from one request to the next.

Invariant: a request ends by its deadline however slowly its answer arrives, and a connection is used again only
after a whole answer.
"""

import ssl
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Literal, TypeAlias, get_args
from urllib.parse import urlsplit

import h11

from ._pool import Pool
from ._runtime import Runtime, Stream

# What a request can end in, besides an answer. An `OSError` includes a `TimeoutError` and an `SSLError`.
ERRORS = (h11.ProtocolError, OSError)

# A call waits for admission or a connection only behind those of its own lane. A read of history may wait long, for the archive or an event.
Lane: TypeAlias = Literal["transfers", "history", "others"]

# The type of an answer that comes a line at a time.
LINES = "application/x-ndjson"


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


class _Connection:
    def __init__(self, stream: Stream) -> None:
        self.stream = stream
        self._http = h11.Connection(h11.CLIENT)

    async def exchange(self, host: str, target: str, request: Request, deadline: float) -> Response:
        headers = [("Host", host), *request.headers.items()]
        if request.content is not None:
            headers.append(("Content-Length", str(len(request.content))))
        head = h11.Request(method=request.method, target=target, headers=headers)
        data = self._http.send(head) + self._http.send(h11.Data(request.content or b""))
        # An answer may say why the request was cut short.
        with suppress(OSError):
            await self.stream.write(data + self._http.send(h11.EndOfMessage()), deadline)

        response = Response(0, {})
        while not isinstance(event := self._http.next_event(), h11.EndOfMessage):
            if event is h11.NEED_DATA:
                self._http.receive_data(await self.stream.read(deadline))
            elif isinstance(event, h11.Data):
                response.content += event.data
                if request.on_line and (response.status, response.headers.get("content-type")) == (200, LINES):
                    *lines, response.content = response.content.split(b"\n")
                    for line in lines:
                        request.on_line(line)
            elif isinstance(event, h11.Response):
                fields = {name.decode("latin-1"): value.decode("latin-1") for name, value in event.headers}
                response = Response(event.status_code, fields)
            elif not isinstance(event, h11.InformationalResponse):
                raise ConnectionError("the connection closed without an answer")
        return response

    def prepare_for_next(self) -> bool:
        """Returns whether it can carry another request."""
        if self._http.their_state is not h11.DONE or self._http.our_state is not h11.DONE or any(self._http.trailing_data):
            return False
        self._http.start_next_cycle()
        return True


class Connections:
    def __init__(self, runtime: Runtime, nodes: Iterable[str], tls: ssl.SSLContext) -> None:
        self._runtime = runtime
        self._tls = tls
        self._pools = dict[tuple[str, Lane], Pool[_Connection]]()
        for node in nodes:
            new_pool = partial(Pool, runtime, partial(self._connect, node), threading.Lock(), [])
            self._pools |= {(node, lane): new_pool() for lane in get_args(Lane)}

    async def request(self, node: str, request: Request, timeout: float) -> Response:
        """Returns the whole answer, or raises one of `ERRORS`."""
        began, url, pool = time.monotonic(), urlsplit(node), self._pools[node, request.lane]
        deadline, connection = began + timeout, None
        try:
            connection = await pool.take(deadline)
            return await connection.exchange(url.netloc.rpartition("@")[2], url.path + request.path, request, deadline)
        except ERRORS as error:
            if connection is None:
                raise ConnectError(error) from error
            pool.close_idle_since(began)
            raise
        finally:
            if connection and not connection.prepare_for_next():
                connection.stream.close()
                connection = None
            pool.give_back(connection)

    def close(self) -> None:
        for pool in self._pools.values():
            pool.close()

    async def _connect(self, node: str, deadline: float) -> _Connection:
        url = urlsplit(node)
        tls, usual_port = (self._tls, 443) if url.scheme == "https" else (None, 80)
        return _Connection(await self._runtime.connect(url.hostname or "", url.port or usual_port, tls, deadline))
