"""Fails unless an `AsyncClient` keeps its own queue apart from a node's silence. Its server is its own."""

import asyncio
import json
import re
import resource
import socket
import sys
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, closing, suppress

from pennyrail import AsyncClient, NoAnswer, Refused, new_key

FORBIDDEN = b'{"status": 403, "code": "forbidden", "detail": ""}'
RELEASED = b"HTTP/1.1 204 No Content\r\nIdempotency-Key: key\r\n\r\n"


@asynccontextmanager
async def slow_node(seconds: float, requests: list[bytes]) -> AsyncIterator[str]:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError, asyncio.CancelledError):
            while True:
                requests.append(await reader.readuntil(b"\r\n\r\n"))
                await asyncio.sleep(seconds)
                writer.write(RELEASED)

    with closing(await asyncio.start_server(serve, "127.0.0.1", 0, backlog=1024)) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def until(holds: Callable[[], bool]) -> None:
    async with asyncio.timeout(30):
        while not holds():
            await asyncio.sleep(0.05)


async def time_in_the_queue_is_not_a_nodes() -> None:
    first, second = list[bytes](), list[bytes]()
    async with slow_node(0.5, first) as one, slow_node(0.5, second) as other:
        async with AsyncClient([one, other], "token", timeout=60, attempt_timeout=4) as client:
            await asyncio.gather(*(client.release_hold("1", "key") for _ in range(3000)))
    releases = [sum(b"DELETE" in request for request in requests) for requests in (first, second)]
    assert releases == [3000, 0], releases


async def an_answer_counts_if_it_came_while_the_loop_was_busy() -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        async with AsyncClient([f"http://127.0.0.1:{server.getsockname()[1]}"], "token", timeout=20, attempt_timeout=3) as client:
            call = asyncio.create_task(client.release_hold("1", "key"))
            with (await asyncio.to_thread(server.accept))[0] as connection:
                await asyncio.to_thread(connection.recv, 1000)
                connection.sendall(RELEASED)
                time.sleep(3.5)
                await call


async def a_new_call_is_answered_behind_a_backlog_that_cannot_be() -> None:
    async with slow_node(1, []) as url, AsyncClient([url], "token", timeout=8, attempt_timeout=8) as client:
        backlog = list[asyncio.Task[None]]()
        for _ in range(6):
            backlog += [asyncio.create_task(client.release_hold("1", "key")) for _ in range(1000)]
            await asyncio.sleep(1)
        await client.release_hold("1", "key")
        assert not all(call.done() for call in backlog[4000:5000])
        await asyncio.gather(*backlog, return_exceptions=True)


async def a_read_is_sent_while_others_are_stuck(read: Callable[[AsyncClient, str], Coroutine[None, None, object]]) -> None:
    requests = list[bytes]()
    async with slow_node(60, requests) as url, AsyncClient([url], "token", timeout=60, attempt_timeout=60) as client:
        calls = [asyncio.create_task(read(client, name)) for name in ["stuck"] * 300 + ["fresh"]]
        # A starved client opens its connections slowly, but one that holds a read back sends nothing.
        while not any(b"fresh" in request for request in requests):
            sent = len(requests)
            await asyncio.sleep(3)
            assert len(requests) > sent, "it was held up"
        assert not any(call.done() for call in calls)


async def stuck_calls_leave_the_process_most_of_its_files() -> None:
    requests = list[bytes]()
    async with slow_node(60, requests) as url, AsyncClient([url], "token", timeout=60, attempt_timeout=60) as client:
        calls = [asyncio.create_task(client.account("stuck")) for _ in range(2000)]
        await until(lambda: len(requests) >= 512)
        await asyncio.wait(calls, timeout=1)
        assert len(requests) == 512, len(requests)


async def stuck_reads_take_no_other_kinds_connection() -> None:
    used, stuck = set[asyncio.StreamWriter](), list[asyncio.StreamWriter]()

    async def answer_releases(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError, asyncio.CancelledError):
            while True:
                if (await reader.readuntil(b"\r\n\r\n")).startswith(b"DELETE"):
                    used.add(writer)
                    writer.write(RELEASED)
                else:
                    stuck.append(writer)

    with closing(await asyncio.start_server(answer_releases, "127.0.0.1", 0)) as server:
        async with AsyncClient([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"], "token", timeout=10, attempt_timeout=60) as client:
            reads = list[asyncio.Task[object]]()
            for _ in range(3):
                reads.append(asyncio.create_task(client.look_up("1", "old")))
                await until(lambda: len(stuck) == len(reads))
                await client.release_hold("1", "key")
            assert all(isinstance(end, NoAnswer) for end in await asyncio.gather(*reads, return_exceptions=True))
            await client.release_hold("1", "key")
    assert len(used) == 1


async def a_token_with_one_connection_makes_calls_of_every_kind() -> None:
    connections = list[asyncio.StreamWriter]()

    async def refuse(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        connections.append(writer)
        with closing(writer), suppress(OSError, EOFError, asyncio.CancelledError):
            while await reader.readuntil(b"\r\n\r\n"):
                writer.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n%s" % (len(FORBIDDEN), FORBIDDEN))

    with closing(await asyncio.start_server(refuse, "127.0.0.1", 0)) as server:
        async with AsyncClient([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"], "token") as client:
            for call in client.look_up, client.release_hold, client.look_up:
                with suppress(Refused):
                    await call("1", "key")
    assert len(connections) == 1


async def stuck_calls_share_connections(read: Callable[[AsyncClient, str], Coroutine[None, None, object]], missing: str) -> None:
    """Only account 2 gets an answer."""
    problem = {"status": 404, "code": missing, "detail": ""}

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError, asyncio.CancelledError):
            head = await reader.readuntil(b"\r\n\r\n")
            if length := re.search(rb"Content-Length: (\d+)", head):
                requests = json.loads(await reader.readexactly(int(length[1])))["requests"]
                outcomes = [{"place": n, "status": 404, "body": problem} for n, it in enumerate(requests) if "accounts/2" in it["path"]]
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Type: application/x-ndjson\r\n\r\n%s\n" % json.dumps({"outcomes": outcomes}).encode())
            elif b"accounts/2" in head:
                return writer.write(b"HTTP/1.1 404 Not Found\r\n\r\n%s" % json.dumps(problem).encode())
            await reader.read()

    with closing(await asyncio.start_server(serve, "127.0.0.1", 0, backlog=1024)) as server:
        async with AsyncClient([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"], "token", timeout=30, attempt_timeout=30) as client:
            stuck = [asyncio.create_task(read(client, "1")) for _ in range(5000)]
            await asyncio.sleep(1)
            assert await read(client, "2") is None and not any(call.done() for call in stuck)
            for call in stuck:
                call.cancel()


async def a_fresh_read_waits_for_none_that_has_failed_before() -> None:
    requests = list[bytes]()

    async def stall(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError, asyncio.CancelledError):
            requests.append(await reader.readuntil(b"\r\n\r\n"))
            await reader.read()

    with closing(await asyncio.start_server(stall, "127.0.0.1", 0, backlog=1024)) as server:
        async with AsyncClient([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"], "token", timeout=600, attempt_timeout=1) as client:
            calls = [asyncio.create_task(client.look_up(str(account), "old")) for account in range(1000)]
            await until(lambda: any(b"/999/" in request for request in requests) or len(requests) > len(set(requests)) + 200)
            await asyncio.sleep(2)
            before = len(requests)
            calls.append(asyncio.create_task(client.look_up("1", "fresh")))
            await until(lambda: any(b"fresh" in request for request in requests))
            ahead = next(place for place, request in enumerate(requests) if b"fresh" in request) - before
            assert ahead < 300, f"{ahead} were sent ahead of it"
            for call in calls:
                call.cancel()


async def first_entry(client: AsyncClient, account: str) -> object:
    return await anext(client.entries(account))


if __name__ == "__main__" and "--gathered" in sys.argv:
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    asyncio.run(stuck_calls_share_connections(lambda client, payer: client.look_up(payer, new_key()), "transfer_not_found"))
    asyncio.run(stuck_calls_share_connections(AsyncClient.account, "account_not_found"))
    asyncio.run(a_fresh_read_waits_for_none_that_has_failed_before())
elif __name__ == "__main__" and "--few-files" in sys.argv:
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    asyncio.run(a_read_is_sent_while_others_are_stuck(first_entry))
elif __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048))
    asyncio.run(time_in_the_queue_is_not_a_nodes())
    asyncio.run(an_answer_counts_if_it_came_while_the_loop_was_busy())
    asyncio.run(a_new_call_is_answered_behind_a_backlog_that_cannot_be())
    asyncio.run(a_read_is_sent_while_others_are_stuck(lambda client, key: client.look_up("1", key)))
    asyncio.run(a_read_is_sent_while_others_are_stuck(AsyncClient.account))
    asyncio.run(stuck_calls_leave_the_process_most_of_its_files())
    asyncio.run(stuck_reads_take_no_other_kinds_connection())
    asyncio.run(a_token_with_one_connection_makes_calls_of_every_kind())
