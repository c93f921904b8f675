"""An S3 server, `moto_server`, behind a proxy that is slow, throttles, loses answers and delivers writes late, as a real one may.

Even on a good day each request takes a log-normal time, a few are throttled, and a few meet a connection that is dead.
"""

import asyncio
import math
import random
import re
import subprocess
import threading
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

SERVER, PROXY = 9000, 9001
URL = f"http://127.0.0.1:{PROXY}/bucket/ledger"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1"}
SLOW_DOWN = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
LATEST = 20  # seconds by which a write may be late
MEDIAN, P99 = 0.025, 0.150  # seconds that a request takes
THROTTLED, STALLED, DEAD = 0.002, 0.001, 0.001  # shares of the requests. One that stalls takes a second longer


def latency() -> float:
    return random.lognormvariate(math.log(MEDIAN), math.log(P99 / MEDIAN) / 2.326) + (random.random() < STALLED)


async def forward(request):
    reader, writer = await asyncio.open_connection("127.0.0.1", SERVER)
    writer.write(request)
    answer = await reader.read()  # the server closes each connection
    writer.close()
    return answer


async def keep_versions() -> None:
    body = b'<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Status>Enabled</Status></VersioningConfiguration>'
    answer = await forward(b"PUT /bucket?versioning HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n" % len(body) + body)
    if not answer.startswith(b"HTTP/1.1 200"):
        raise RuntimeError(f"the bucket could not be versioned: {answer!r}")


class Proxy:
    def __init__(self, rng):
        self.rng, self.share = rng, 0  # of the requests that meet a mishap
        self.kinds, self.delay = ("refused", "unanswered", "cut", "late"), 0  # the mishaps, and the seconds that every request takes
        self.mishaps, self.contents = Counter(), defaultdict(set)
        self.is_away = False

    async def serve(self, reader, writer):
        with suppress(OSError, EOFError, asyncio.CancelledError):
            head = await reader.readuntil(b"\r\n\r\n")
            length = re.search(rb"content-length: *(\d+)", head, re.I)
            body = await reader.readexactly(int(length[1]) if length else 0)
            mishap = self.rng.choice(self.kinds) if self.rng.random() < self.share else None
            self.mishaps[mishap] += 1
            await asyncio.sleep(self.delay + latency())
            if random.random() < DEAD:
                await reader.read()  # until the client gives up
            elif mishap == "refused" or self.is_away or random.random() < THROTTLED:
                writer.write(SLOW_DOWN)
            else:
                if mishap == "late":
                    writer.close()
                    await asyncio.sleep(self.rng.uniform(0, LATEST))
                answer = await forward(head + body)
                if head.startswith(b"PUT") and answer.startswith(b"HTTP/1.1 200"):
                    self.contents[head.split()[1].decode()].add(hash(body))
                if mishap in (None, "cut"):
                    writer.write(answer[: self.rng.randrange(len(answer)) if mishap else None])
        writer.close()


@asynccontextmanager
async def unreliable_store(rng):
    server = subprocess.Popen(["moto_server", "--port", str(SERVER)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while server.poll() is None:
            with suppress(OSError):
                await forward(b"PUT /bucket HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n")
                break
            await asyncio.sleep(0.2)
        proxy = Proxy(rng)
        async with await asyncio.start_server(proxy.serve, "127.0.0.1", PROXY):
            yield proxy
    finally:
        server.kill()
        server.wait()


@asynccontextmanager
async def slow_store() -> AsyncIterator[Proxy]:
    """The store on a good day. It has a thread of its own, since whoever causes faults may block."""
    loop, store = asyncio.new_event_loop(), unreliable_store(random.Random())
    threading.Thread(target=loop.run_forever, daemon=True).start()
    proxy = await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(store.__aenter__(), loop))
    try:
        yield proxy
    finally:
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(store.__aexit__(None, None, None), loop))
