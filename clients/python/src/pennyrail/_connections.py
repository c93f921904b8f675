"""Keeps HTTP connections open from one request to the next.

Invariant: a request ends by its deadline however slowly its answer arrives, and no two processes share a connection.
"""

import os
import selectors
import socket
import ssl
import time
from collections.abc import Mapping
from contextvars import ContextVar
from typing import Any

import httpcore

from ._dial import Dialler

# What a request can end in, besides an answer. An `OSError` includes a `TimeoutError` and an `SSLError`.
ERRORS = (httpcore.TimeoutException, httpcore.NetworkError, httpcore.ProtocolError, OSError)

# Those that come before any of the request has been sent.
CONNECT_ERRORS = (httpcore.ConnectError,)

# A node closes a connection that has been idle for long. This many seconds is well short of that.
_KEEP_ALIVE = 5.0
_MAX_CONNECTIONS = 100

# It takes one system call for any descriptor. Windows lacks it.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)

# When the current request must end, by `time.monotonic`.
_deadline = ContextVar[float]("deadline")


def _time_left() -> float:
    left = _deadline.get() - time.monotonic()
    if left <= 0:
        raise TimeoutError("timed out")
    return left


class _Stream(httpcore.NetworkStream):
    """The timeouts of httpcore are for each read. This gives each only the time that is left."""

    def __init__(self, connection: socket.socket) -> None:
        self._socket = connection

    def read(self, max_bytes: int, timeout: float | None = None) -> bytes:
        self._socket.settimeout(_time_left())
        return self._socket.recv(max_bytes)

    def write(self, buffer: bytes, timeout: float | None = None) -> None:
        self._socket.settimeout(_time_left())
        try:
            if buffer:
                self._socket.sendall(buffer)
        except OSError as error:
            # After this error httpcore still reads an answer, which may say why the request was cut short.
            raise httpcore.WriteError(error) from error

    def close(self) -> None:
        self._socket.close()

    def start_tls(
        self, ssl_context: ssl.SSLContext, server_hostname: str | None = None, timeout: float | None = None
    ) -> httpcore.NetworkStream:
        try:
            self._socket.settimeout(_time_left())
            return _Stream(ssl_context.wrap_socket(self._socket, server_hostname=server_hostname))
        except OSError as error:
            self.close()
            raise httpcore.ConnectError(error) from error

    def get_extra_info(self, info: str) -> Any:
        """The pool asks whether an idle connection is readable, which means that the node has closed it."""
        if info != "is_readable":
            return None
        with _Selector() as selector:
            try:
                selector.register(self._socket, selectors.EVENT_READ)
            except ValueError:
                return True  # Another thread has closed it.
            return bool(selector.select(0))


class _Backend(httpcore.NetworkBackend):
    def __init__(self) -> None:
        self._dialler = Dialler()

    def connect_tcp(self, host: str, port: int, *args: Any, **options: Any) -> httpcore.NetworkStream:
        try:
            return _Stream(self._dialler.connect(host, port, _time_left))
        except OSError as error:
            raise httpcore.ConnectError(error) from error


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
            keepalive_expiry=_KEEP_ALIVE,
            network_backend=_Backend(),
        )
