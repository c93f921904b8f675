"""Fails unless a client connects despite slow names and dead addresses, and its threads keep their connections.

The arguments are a node's URL and a token. The account 1 must exist.
"""

import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest.mock import patch

from pennyrail import Client

URL, TOKEN = sys.argv[1:]
NODE = ("127.0.0.1", int(URL.rpartition(":")[2]))


def connects(addresses: list[tuple[str, int]], look_up_seconds: float = 0) -> None:
    def look_up(*_: object, **__: object) -> list[tuple[object, ...]]:
        time.sleep(look_up_seconds)
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", address) for address in addresses]

    with patch("socket.getaddrinfo", look_up), Client(["http://node.test"], TOKEN) as client:
        assert client.account("1")


def a_slow_name_is_reached() -> None:
    connects([NODE], look_up_seconds=5)


def an_address_is_reached_behind_a_silent_one_and_a_closed_one() -> None:
    # A listener whose queue is full ignores further connections.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as full, socket.create_connection(full.getsockname()):
        connects([full.getsockname(), ("127.0.0.1", 1), NODE])


def a_process_that_can_start_no_thread_connects() -> None:
    with patch("threading.Thread.start", side_effect=RuntimeError):
        connects([NODE])


def a_list_and_a_token_are_read_as_they_were_saved() -> None:
    with Client(f"http://127.0.0.1:1, {URL}\r\n".split(","), f"\ufeff{TOKEN}\r\n") as client:
        assert client.account("1")


def threads_keep_their_connections(threads: int = 64) -> None:
    together, ports, send = threading.Barrier(threads, timeout=60), set(), socket.socket.send

    def send_together(connection: socket.socket, data: Any) -> int:
        ports.add(connection.getsockname())
        together.wait()
        return send(connection, data)

    with patch.object(socket.socket, "send", send_together), patch.object(socket.socket, "sendall", send_together):
        with Client([URL], TOKEN, timeout=60, attempt_timeout=60) as client, ThreadPoolExecutor(threads) as pool:
            for _ in range(5):
                assert all(pool.map(client.labels, ["1"] * threads))
    assert len(ports) <= 2 * threads, f"{len(ports)} connections"


def a_stall_brings_few_dials_and_no_call_waits_for_them(threads: int = 13) -> None:
    dials, stall_ended, send = list[None](), threading.Event(), socket.socket.sendall

    def send_late(connection: socket.socket, data: Any) -> None:
        stall_ended.wait()
        send(connection, data)

    def hang(*_: object) -> None:
        dials.append(None)
        time.sleep(20)
        raise TimeoutError

    with Client([URL], TOKEN, timeout=10, attempt_timeout=10) as client, ThreadPoolExecutor(threads) as pool:
        client.labels("1")
        with patch.object(socket.socket, "sendall", send_late), patch("pennyrail._dial.Dialler.connect", hang):
            threading.Timer(0.5, stall_ended.set).start()
            assert all(pool.map(client.labels, ["1"] * threads))
    assert 1 <= len(dials) <= 3, f"{len(dials)} dials"


if __name__ == "__main__":
    a_slow_name_is_reached()
    an_address_is_reached_behind_a_silent_one_and_a_closed_one()
    a_process_that_can_start_no_thread_connects()
    a_list_and_a_token_are_read_as_they_were_saved()
    threads_keep_their_connections()
    a_stall_brings_few_dials_and_no_call_waits_for_them()
