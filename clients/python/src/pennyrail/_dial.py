"""Connects to a host whose name may be slow to resolve, and some of whose addresses may be dead.

Invariant: a look-up outlives an attempt that runs out of time, and the next attempt gets its answer.
"""

import errno
import math
import os
import selectors
import socket
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any, TypeAlias

# The seconds for which one address is tried alone, before the next is tried beside it, as in Happy Eyeballs (RFC 8305).
_HEAD_START = 0.25

# An answer is reused for this many times as long as it took. That covers the pause between attempts, and with a quick
# name server a host that has moved is still found at once.
_REUSE_FACTOR = 2

# As `socket.getaddrinfo` gives them.
_Addresses: TypeAlias = Sequence[tuple[Any, ...]]


class _LookUp:
    def __init__(self, host: str, port: int) -> None:
        self.addresses = Future[_Addresses]()
        self.expires = math.inf
        try:
            threading.Thread(target=self._run, args=(host, port), daemon=True).start()
        except RuntimeError:
            # The process is at its limit of threads, or is running its exit handlers.
            self._run(host, port)

    def _run(self, host: str, port: int) -> None:
        began = time.monotonic()
        try:
            found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        except (OSError, UnicodeError) as error:
            self.expires = began
            self.addresses.set_exception(error)
        else:
            self.expires = began + (1 + _REUSE_FACTOR) * (time.monotonic() - began)
            self.addresses.set_result(found)


class Dialler:
    def __init__(self) -> None:
        self._look_ups: dict[tuple[str, int], _LookUp] = {}

    def connect(self, host: str, port: int, time_left: Callable[[], float]) -> socket.socket:
        """Raises an `OSError`, as `time_left` must once the time is up."""
        look_up = self._look_ups.get((host, port))
        if look_up is None or look_up.expires <= time.monotonic():
            look_up = self._look_ups[host, port] = _LookUp(host, port)
        return _first_to_answer(look_up.addresses.result(time_left()), time_left)


def _first_to_answer(addresses: _Addresses, time_left: Callable[[], float]) -> socket.socket:
    waiting, failure = list(addresses), OSError("the name has no address")
    with selectors.DefaultSelector() as running:
        try:
            while waiting or running.get_map():
                try:
                    if waiting:
                        attempt = _begin(waiting.pop(0))
                        running.register(attempt, selectors.EVENT_WRITE, attempt)
                except OSError as error:
                    failure = error
                    continue
                for key, _ in running.select(min(_HEAD_START, time_left())):
                    ended: socket.socket = running.unregister(key.fileobj).data
                    if not (code := ended.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                        return ended
                    ended.close()
                    failure = OSError(code, os.strerror(code))
            raise failure
        finally:
            for key in running.get_map().values():
                key.data.close()


def _begin(address: tuple[Any, ...]) -> socket.socket:
    attempt = socket.socket(*address[:3])
    attempt.setblocking(False)
    attempt.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if (code := attempt.connect_ex(address[4])) not in (0, errno.EINPROGRESS, errno.EWOULDBLOCK):
        attempt.close()
        raise OSError(code, os.strerror(code))
    return attempt
