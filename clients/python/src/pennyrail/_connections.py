"""Keeps HTTP connections open from one request to the next.

Invariant: a request ends by its deadline however slowly its answer arrives, and no two processes share a connection.
"""

import os
import ssl
import time
from collections.abc import Mapping
from contextvars import ContextVar
from typing import Any

import httpcore

# What a request can end in, besides an answer. An `OSError` includes a `TimeoutError` and an `SSLError`.
ERRORS = (httpcore.TimeoutException, httpcore.NetworkError, httpcore.ProtocolError, OSError)

# Those that come before any of the request has been sent.
CONNECT_ERRORS = (httpcore.ConnectError, httpcore.ConnectTimeout)

# A node closes a connection that has been idle for long. This many seconds is well short of that.
_KEEP_ALIVE = 5.0
_MAX_CONNECTIONS = 100
_MAX_IDLE_CONNECTIONS = 20

# When the current request must end, by `time.monotonic`.
_deadline = ContextVar[float]("deadline")


def _time_left() -> float:
    left = _deadline.get() - time.monotonic()
    if left <= 0:
        raise TimeoutError("timed out")
    return left


class _Stream(httpcore.NetworkStream):
    """The timeouts of httpcore are for each read. This gives each only the time that is left."""

    def __init__(self, stream: httpcore.NetworkStream) -> None:
        self._stream = stream

    def read(self, max_bytes: int, timeout: float | None = None) -> bytes:
        return self._stream.read(max_bytes, _time_left())

    def write(self, buffer: bytes, timeout: float | None = None) -> None:
        self._stream.write(buffer, _time_left())

    def close(self) -> None:
        self._stream.close()

    def start_tls(
        self, ssl_context: ssl.SSLContext, server_hostname: str | None = None, timeout: float | None = None
    ) -> httpcore.NetworkStream:
        return _Stream(self._stream.start_tls(ssl_context, server_hostname, _time_left()))

    def get_extra_info(self, info: str) -> Any:
        return self._stream.get_extra_info(info)


class _Backend(httpcore.SyncBackend):
    def connect_tcp(
        self, host: str, port: int, timeout: float | None = None, *args: Any, **options: Any
    ) -> httpcore.NetworkStream:
        return _Stream(super().connect_tcp(host, port, _time_left(), *args, **options))


class Connections:
    def __init__(self, ca: str | None) -> None:
        self._tls = ssl.create_default_context(cafile=ca)
        self._owned = (os.getpid(), self._new_pool())

    def request(
        self, method: str, url: str, headers: Mapping[str, str], content: bytes | None, timeout: float
    ) -> httpcore.Response:
        """Returns the whole answer, or raises one of `ERRORS`."""
        _deadline.set(time.monotonic() + timeout)
        extensions = {"timeout": {"pool": timeout}}
        return self._pool().request(method, url, headers=list(headers.items()), content=content, extensions=extensions)

    def close(self) -> None:
        self._pool().close()

    def _pool(self) -> httpcore.ConnectionPool:
        """A fork inherits its parent's sockets, on which it would read the answers to others' requests."""
        owner, pool = self._owned
        if owner != os.getpid():
            pool = self._new_pool()
            self._owned = (os.getpid(), pool)
        return pool

    def _new_pool(self) -> httpcore.ConnectionPool:
        return httpcore.ConnectionPool(
            ssl_context=self._tls,
            max_connections=_MAX_CONNECTIONS,
            max_keepalive_connections=_MAX_IDLE_CONNECTIONS,
            keepalive_expiry=_KEEP_ALIVE,
            network_backend=_Backend(),
        )
