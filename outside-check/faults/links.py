"""The one link between two leaders is cut, while one of them owes the other a steady stream of credits.

Both shards keep a working majority and every other node reaches both, so the credits must arrive while the cut lasts.
"""

import asyncio
from asyncio import sleep
from itertools import permutations

from faults import network
from faults.episodes import REST
from faults.upkeep import Upkeep
from ids import bits_of, new_account, new_key
from recorder.flood import SIZE, Flood, dated, send
from recorder.specialists import SETTLING

BATCHES = 2  # a second
QUESTIONS = 100  # a second
OWED = 3  # seconds into the cut. What is acknowledged by then must be credited SETTLING seconds later


class Links(Upkeep):
    async def cut_between_leaders(self):
        async with self.steward.still():
            await sleep(REST)
            paying, paid = self.rng.choice(strangers(self.steward.shards))
            ends = [node for node in self.nodes if node.name in (paying["leader"], paid["leader"])]
            link = network.between(ends[:1], ends[1:])
            third = self.rng.choice([node.name for node in self.nodes if node not in ends])
            stream = Stream(Flood(self.steward.api, paying["prefix"], paid["prefix"]), paid["prefix"], third)
            await stream.flood.open()
            with self.fault("cut_between_leaders", "one", ends, harms_links=True):
                network.cut(link)
                paying_on = asyncio.create_task(stream.pay(OWED + SETTLING))
                await sleep(OWED)
                owed = stream.acknowledged
                await sleep(SETTLING)
                credited = await stream.credited()
                network.heal(link)
            seen = {"from": paying, "to": paid, "owed": owed, "credited": credited}
            self.claim("settles", "credits go round a cut link between two leaders", 0 < owed <= credited, seen)
            await paying_on
            await sleep(SETTLING)
            counts = [stream.acknowledged, await stream.credited(), stream.sent]
            self.claim("kept", "a stream that met a cut link is credited once", counts == sorted(counts), counts)


def strangers(shards):
    """The pairs of shards whose leaders share no shard, so that a cut between them harms no Raft group."""
    pairs = permutations(shards, 2)
    return [(a, b) for a, b in pairs if not any({a["leader"], b["leader"]} <= set(shard["replicas"]) for shard in shards)]


class Stream:
    """A flood's batches, sent to one node at a rate that is no overload."""

    def __init__(self, flood, paid_into, node):
        self.flood, self.paid_into, self.node = flood, paid_into, node
        self.sent = self.acknowledged = 0

    async def pay(self, seconds):
        batches = (self.batch(after=n / BATCHES) for n in range(seconds * BATCHES))
        questions = (self.pay_nobody(after=n / QUESTIONS) for n in range(seconds * QUESTIONS))
        await asyncio.gather(*batches, *questions)

    async def pay_nobody(self, after):
        """The paying leader must ask the other about this payee, so it keeps hearing from it by way of other nodes."""
        await sleep(after)
        api = self.flood.api
        while not bits_of(nobody := new_account(api.rng)).startswith(self.paid_into):
            pass
        body, key = {"from": self.flood.payers[0], "to": nobody, "amount": 1}, {"Idempotency-Key": new_key(api.rng)}
        await api.call("stream_question", "POST", "/v1/transfers", body, key, node=self.node)

    async def batch(self, after):
        await sleep(after)
        api = self.flood.api
        self.sent += SIZE
        line = await send(api, self.flood.sink, dated(self.flood.template, api.rng), self.node)
        api.writer.write("stream", **line)
        self.acknowledged += line["paid"]

    async def credited(self):
        status, reply = await self.flood.api.call("stream_sink", "GET", f"/v1/accounts/{self.flood.sink}", node=self.node)
        return reply["balance"] if status == 200 else -1
