"""Far more transfers than a shard can take, in batches, all from one prefix.

There are too many to record singly. Each pays 1 to the same sink, so the sink's balance counts those that were paid.
"""

import asyncio
import json
import random
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from ids import bits_of, new_account, new_key
from recorder import batches
from recorder.api import Api, each, insist, open_loop

SIZE = 1000
RATE = 100  # batches a second from each process, if it can keep up
SECONDS = 12
WARM_UP = 3  # for the processes to start
PATIENCE = 15  # well over the time for which a node retries by itself
STEM = 32  # a batch's keys share this many of their characters


class Flood:
    """Its accounts have a currency of their own, and are judged apart from the others."""

    def __init__(self, api, prefix=None, paid_into=None, payers=100):
        self.api = api
        self.prefix = prefix or f"{api.rng.getrandbits(3):03b}"
        spare = [new_account(api.rng) for _ in range(2000)]
        self.sink, *self.payers = [account for account in spare if bits_of(account).startswith(self.prefix)][: payers + 1]
        if paid_into:
            self.sink = next(a for a in spare if bits_of(a).startswith(paid_into))
        transfers = [("?" * STEM + f"{n:04x}", self.payers[n % len(self.payers)], self.sink, 1) for n in range(SIZE)]
        self.template = json.dumps({**batches.body(transfers), "wait": "committed"}).encode()

    async def put(self, path, body):
        return await insist(lambda: self.api.call("flood_account", "PUT", path, body), (200, 201))

    async def open(self):
        code = f"F{self.api.rng.randrange(10**5):05}"
        reserve = (await self.put(f"/v1/currencies/{code}", {"supply": 10**15}))["reserve"]
        await each([self.sink, *self.payers], lambda account: self.put(f"/v1/accounts/{account}", {"currency": code}))

        async def fund(payer):
            body, key = {"from": reserve, "to": payer, "amount": 10**9}, {"Idempotency-Key": new_key(self.api.rng)}
            await insist(lambda: self.api.call("flood_account", "POST", "/v1/transfers", body, key))

        await each(self.payers, fund)

    async def overload(self, processes):
        """Returns the times at which the load rose and fell. It falls before the last answers have come."""
        loop, begin = asyncio.get_running_loop(), time.time() + WARM_UP
        cluster, rng = self.api.cluster, self.api.rng
        with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
            shares = [(cluster, self.sink, self.template, rng.random(), begin) for _ in range(processes)]
            for lines in await asyncio.gather(*(loop.run_in_executor(pool, pour, *share) for share in shares)):
                for line in lines:
                    self.api.writer.write("flood", **line)
        return begin, begin + SECONDS

    async def fill(self, most):
        """Pays as fast as the shard answers, until it refuses whole batches or has taken `most`. Returns how many."""
        total = 0

        async def work(_):
            nonlocal total
            while total < most:
                line = await send(self.api, self.sink, dated(self.template, self.api.rng))
                self.api.writer.write("flood", **line)
                total += line["paid"]
                if not line["paid"]:
                    return

        await each(range(6), work)
        return total

    async def count(self):
        await insist(lambda: self.api.call("sink", "GET", f"/v1/accounts/{self.sink}", sink=self.sink), (200,))


def dated(template, rng, age=0):
    """A batch with new keys."""
    return template.replace(b"?" * STEM, new_key(rng, age)[:STEM].encode())


async def send(api, sink, body, node=None):
    """The reply is counted and not parsed, to keep up."""
    node, start = node or api.rng.choice(list(api.nodes)), time.time()
    status, reply, _ = await api.nodes[node].exchange("POST", batches.PATH, body, {}, PATIENCE)
    paid, put_off = map(reply.count, (b'"status":201', b'"outcome_unknown"'))
    heard = {"status": status, "paid": paid, "put_off": SIZE if status == 503 else put_off}
    return {"node": node, "start": start, "end": time.time(), "sink": sink, "sent": SIZE, **heard}


def pour(cluster, sink, template, seed, begin):
    """One process's share of an overload."""
    api, lines, stop = Api(cluster, None, random.Random(seed)), [], asyncio.Event()

    async def one():
        lines.append(await send(api, sink, dated(template, api.rng)))

    async def share():
        await asyncio.sleep(begin - time.time())
        asyncio.get_running_loop().call_later(begin + SECONDS - time.time(), stop.set)
        await open_loop(one, RATE, stop, limit=300)

    asyncio.run(share())
    return lines
