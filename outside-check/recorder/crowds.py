"""What one token can send in bulk. Each function has a process and one node to itself, and counts the answers that it gets."""

import asyncio
import random
import struct
import time
import uuid
from collections import Counter
from contextlib import suppress

from ids import new_key
from record import FINAL
from recorder import batches
from recorder.api import open_loop
from recorder.web import Endpoint, read_answer, trusting

WIRE_VERSION = 22  # the nodes' own protocol is not documented. This and the frames below are from the reports of the bugs


def endpoint_of(cluster):
    return Endpoint(cluster["nodes"][0]["http"], cluster["token"], cluster["ca"])


async def persist(endpoint, transfers, end, rng, counts):
    """Sends again whatever is not final, after about the time that `Retry-After` asks for."""
    while transfers and time.time() < end:
        status, reply, _ = await endpoint.call("POST", batches.PATH, {"transfers": transfers, "wait": "committed"}, {}, 15)
        statuses = [outcome["status"] for outcome in reply["outcomes"]] if status == 200 else [status] * len(transfers)
        counts.update(statuses)
        if transfers := [transfer for transfer, status in zip(transfers, statuses) if status not in FINAL]:
            await asyncio.sleep(1 + rng.random())


async def pay_and_retry(cluster, seed, payers, payees, rate, seconds):
    endpoint, rng, counts, stop, end = endpoint_of(cluster), random.Random(seed), Counter(), asyncio.Event(), time.time() + seconds

    def batch():
        pairs = zip(rng.choices(payers, k=rate // 2), rng.choices(payees, k=rate // 2))
        transfers = [{"id": new_key(rng), "from": payer, "to": payee, "amount": 1} for payer, payee in pairs if payer != payee]
        return persist(endpoint, transfers, end, rng, counts)

    asyncio.get_running_loop().call_later(seconds, stop.set)
    await open_loop(batch, 2, stop)
    return counts


async def sell_and_refund(cluster, seed, buyer, shop, count, refund_at, seconds):
    """Each sale is refunded once, and all of them at the same moment."""
    endpoint, rng, counts = endpoint_of(cluster), random.Random(seed), Counter()
    sales = [[{"id": new_key(rng), "from": buyer, "to": shop, "amount": 1} for _ in range(1000)] for _ in range(count // 1000)]
    for batch in sales:
        await persist(endpoint, batch, refund_at + seconds, rng, Counter())
    refunds = [[{"id": new_key(rng), "from": shop, "to": buyer, "amount": 1, "refund_of": sale["id"]} for sale in batch] for batch in sales]
    await asyncio.sleep(refund_at - time.time())
    await asyncio.gather(*(persist(endpoint, batch, refund_at + seconds, rng, counts) for batch in refunds))
    return counts


async def pay_with_fees(cluster, seed, payer, payees, rate, seconds):
    """Each payment has the most fees and the longest reference. A second's worth of them is sent at once."""
    endpoint, rng, counts, end = endpoint_of(cluster), random.Random(seed), Counter(), time.time() + seconds
    terms = {"from": payer, "to": payees[0], "amount": 1, "reference": "x" * 64, "fees": [{"to": to, "amount": 1} for to in payees[1:]]}

    async def batch():
        transfers = [{"id": new_key(rng), **terms} for _ in range(500)]
        counts[(await endpoint.exchange("POST", batches.PATH, {"transfers": transfers, "wait": "committed"}, {}, 15))[0]] += 1

    while time.time() < end:
        await asyncio.gather(*(batch() for _ in range(rate // 500)), asyncio.sleep(1))
    return counts


async def finish_bodies_at_once(cluster, _, method, path, body, count):
    """Each connection sends the head of one request, and then all the bodies go together."""
    endpoint, counts = endpoint_of(cluster), Counter()
    fields = "".join(f"{name}: {value}\r\n" for name, value in {**endpoint.headers, "Content-Length": len(body)}.items())
    connections = [await endpoint.connection() for _ in range(count)]
    for part in (f"{method} {path} HTTP/1.1\r\n{fields}\r\n", body):
        for _, writer in connections:
            writer.write(part.encode())
        await asyncio.sleep(0.5)
    for reader, _ in connections:
        with suppress(OSError, EOFError):
            counts[(await read_answer(reader))[0]] += 1
    return counts


async def ask_in_bursts(cluster, _, path, at_once, each, seconds):
    """Opens its connections first, and then asks on all of them together, once in `each` seconds."""
    endpoint, counts = endpoint_of(cluster), Counter()

    async def burst(path):
        counts.update(status for status, _, _ in await asyncio.gather(*(endpoint.exchange("GET", path, None, {}, 10) for _ in range(at_once))))

    await burst("/v1/accounts/1")
    counts.clear()
    end = time.time() + seconds
    while time.time() < end:
        await asyncio.gather(burst(path), asyncio.sleep(each))
    return counts


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def frame(body):
    return struct.pack("<IB", len(body) + 1, WIRE_VERSION) + body


def requests(operations):
    return frame(varint(len(operations)) + b"".join(varint(n) + bytes(2) + operation for n, operation in enumerate(operations, 1)))


def padded_refusal(rng):
    """Twelve requests that any token may make, and a megabyte of what only nodes may send."""
    terms = b"".join(varint(rng.randrange(2**14, 2**21)) + bytes(4) for _ in range(148_000))
    return requests([b"\x09"] * 12 + [b"\x13\x02" + bytes(6) + varint(148_000) + terms])


def huge_fee_list(rng):
    """A transfer from the account 7 to the account 8, with a megabyte of fees."""
    key, payer, payee = b"\x10" + uuid.UUID(new_key(rng)).int.to_bytes(16, "little"), b"\0\x07", b"\0\x08"
    return requests([b"\x15" + key + payer + payee + b"\x01\0" + varint(349_000) + (payee + b"\x01") * 349_000 + bytes(2)])


async def finish_frames_at_once(cluster, seed, make, count, at):
    """Each connection sends all but the last byte of one frame, and every last byte goes at the time `at`."""
    whole, counts, (host, port) = make(random.Random(seed)), Counter(), cluster["nodes"][0]["addr"].split(":")
    hello = frame(b"\0" + varint(len(cluster["token"])) + cluster["token"].encode())

    async def one(turn):
        await asyncio.sleep(turn / 100)
        with suppress(OSError, EOFError):
            async with asyncio.timeout(at + 12 - time.time()):
                reader, writer = await asyncio.open_connection(host, port, ssl=trusting(cluster["ca"]))
                writer.write(hello + requests([b"\x09"]))
                length, version = struct.unpack("<IB", await reader.readexactly(5))
                await reader.readexactly(length - 1)
                counts["understood"] += version == WIRE_VERSION
                writer.write(whole[:-1])
                await asyncio.sleep(at - time.time())
                writer.write(whole[-1:])
                counts["answered"] += bool(await reader.read(1))

    await asyncio.gather(*map(one, range(count)))
    return counts
