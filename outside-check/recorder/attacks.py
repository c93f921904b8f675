"""What a hostile caller sends. Each attack is given a cluster of one node, and returns counts that show whether it landed."""

import asyncio
import random
import time
from collections import Counter
from contextlib import suppress

from recorder.api import Api, each, open_loop
from recorder.flood import dated, send

SECONDS = 8
PIPELINES, STAMPEDE = 990, 3000  # connections
PROCESSES = 10  # one alone needs 12 s of CPU for 3,000 handshakes, and a node allows 10 s


def run(begin, how, cluster, *arguments):
    time.sleep(max(0, begin - time.time()))
    return asyncio.run(how(Api(cluster, None, random.Random(0)), *arguments))


async def pipeline(api):
    """Asks for the largest free document on many connections, without waiting for answers."""
    [endpoint], counted = api.nodes.values(), Counter()
    head = "".join(f"{name}: {value}\r\n" for name, value in endpoint.headers.items())
    requests = f"GET /v1/shards HTTP/1.1\r\n{head}\r\n" + f"HEAD /openapi.json HTTP/1.1\r\n{head}\r\n" * 200
    end = time.time() + SECONDS

    async def pester(_):
        while time.time() < end:
            with suppress(OSError):
                async with asyncio.timeout(end - time.time()):
                    reader, writer = await endpoint.connection()
                    counted["connections"] += 1
                    writer.write(requests.encode())
                    while answers := await reader.read(2**16):
                        counted["answers"] += answers.count(b"HTTP/1.1 ")
                        writer.write(requests.encode() * (writer.transport.get_write_buffer_size() == 0))
            await asyncio.sleep(0.1)

    await each(range(PIPELINES // PROCESSES), pester, at_once=PIPELINES)
    return counted


async def stampede(api):
    """Opens thousands of connections at once, for one request each."""
    [endpoint] = api.nodes.values()
    calls = (endpoint.exchange("GET", "/v1/accounts/1", None, {}, 30) for _ in range(STAMPEDE // PROCESSES))
    return Counter(status for status, _, _ in await asyncio.gather(*calls))


async def hog_with_old_keys(api, template, seed):
    """Batches of keys that are up to an hour old, at five times the token's rate. Fresh ones keep the payers' floors above them."""
    counted, stop, rng = Counter(), asyncio.Event(), random.Random(seed)

    async def one():
        line = await send(api, None, dated(template, rng, age=rng.choice((0, 3600, 3600, 3600)) * rng.random()))
        counted.update({field: line[field] for field in ("sent", "paid", "put_off")})

    asyncio.get_running_loop().call_later(SECONDS, stop.set)
    await open_loop(one, 50, stop, limit=300)
    return counted
