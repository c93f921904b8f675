"""Forks while a client is in use, and fails if a fork uses anything that its parent had open.

The arguments are a node's URL and a token. The accounts 1 and 2 must exist, and have money.
"""

import os
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any
from unittest.mock import patch

from pennyrail import Client, new_key


def fork(work: Callable[[], object]) -> int:
    if child := os.fork():
        return child
    signal.alarm(60)
    try:
        work()
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def succeeds(child: int) -> bool:
    return os.waitpid(child, 0)[1] == 0


def each_fork_gets_its_own_answers(client: Client) -> None:
    def read(id: str) -> None:
        accounts = (client.account(id) for _ in range(200))
        assert all(account and account["id"] == id for account in accounts)

    assert all(map(succeeds, [fork(partial(read, id)) for id in ["1", "2", "1", "2"]]))


def an_iterator_goes_on_over_a_connection_of_the_forks_own(client: Client) -> None:
    owners, send = dict[socket.socket, int](), socket.socket.sendall

    def send_if_own(connection: socket.socket, data: Any) -> None:
        assert owners.setdefault(connection, os.getpid()) == os.getpid()
        send(connection, data)

    client.transfer(new_key(), {"from": "1", "to": "2", "amount": 1})
    with patch.object(socket.socket, "sendall", send_if_own):
        for items in client.entries("1", page_size=1), client.follow(limit=1):
            next(items)
            assert succeeds(fork(items.__next__))


def a_fork_closes_the_client_while_a_thread_of_its_parent_takes_a_connection(client: Client) -> None:
    meeting = threading.Barrier(2)

    def has_ended(_: object) -> bool:
        meeting.wait()
        meeting.wait()
        return False

    with patch("pennyrail._runtime._BlockingStream.has_ended", has_ended), ThreadPoolExecutor() as threads:
        threads.submit(client.account, "1")
        meeting.wait()
        child = fork(client.close)
        meeting.wait()
    assert succeeds(child)


if __name__ == "__main__":
    with Client([sys.argv[1]], sys.argv[2], timeout=60, attempt_timeout=60) as shared:
        shared.account("1")
        each_fork_gets_its_own_answers(shared)
        an_iterator_goes_on_over_a_connection_of_the_forks_own(shared)
        a_fork_closes_the_client_while_a_thread_of_its_parent_takes_a_connection(shared)
