"""The operator: splits and merges without rest, watches the shards, and audits."""

import asyncio
import time
from contextlib import asynccontextmanager

from record import depths_of
from recorder import nonsense
from recorder.api import open_loop
from recorder.flood import Flood

AGREEING = 30  # seconds, as long as status has to find nothing wrong again


def places(listing):
    return {shard["prefix"]: (shard["epoch"], set(shard["replicas"])) for shard in listing["shards"]}


class Steward:
    def __init__(self, api, cluster, world):
        self.api, self.cluster, self.world = api, cluster, world
        self.shards = []
        self.hands_off = asyncio.Lock()  # whoever holds this keeps new handoffs from starting
        self.begun = asyncio.Event()
        self.latest = ""  # the range that the latest handoff moves

    async def run(self, stop):
        await asyncio.gather(
            open_loop(self.watch, 10, stop),
            open_loop(self.reshape, 2, stop, limit=2),
            open_loop(self.api.audit, 2, stop),
            open_loop(self.api.health, 2, stop),
            open_loop(lambda: nonsense.send_garbage(self.api, self.cluster), 2, stop),
        )

    @asynccontextmanager
    async def still(self):
        """Asks for no handoff meanwhile, and says so in the record, since the judge expects one in every calm."""
        async with self.hands_off:
            at = time.time()
            yield
            self.api.writer.write("still", at=at, until=time.time())

    async def watch(self):
        status, reply = await self.api.shards()
        if status == 200:
            self.shards = reply["shards"]

    async def agreed_shards(self):
        """The shards as every node lists them when asked now. `shards` may be of any age, and one node's list may trail."""
        deadline = time.time() + AGREEING
        while True:
            answers = await asyncio.gather(*(self.api.shards(node=node, patience=3.0) for node in self.api.nodes))
            agree = all(status == 200 and places(reply) == places(answers[0][1]) for status, reply in answers)
            if agree or time.time() > deadline:
                break
            await asyncio.sleep(0.2)
        text = "with no fault and no handoff, all nodes come to list the same shards"
        self.api.writer.write("claim", promise="mends", text=text, holds=agree, seen=answers, at=time.time())
        return answers[0][1]["shards"] if agree else None

    async def reshape(self):
        async with self.hands_off:
            prefixes = [shard["prefix"] for shard in self.shards]
        shortest, longest = depths_of(self.cluster)
        splits = [("split", p) for p in prefixes if len(p) < longest]
        merges = [("merge", p) for p in prefixes if len(p) > shortest and p.endswith("1") and p[:-1] + "0" in prefixes]
        if splits + merges:
            await self.ask(*self.api.rng.choice(splits + merges * 2))

    async def ask(self, verb, prefix):
        """Whether the handoff began."""
        moving = prefix + "1" if verb == "split" else prefix
        about = {"verb": verb, "moving": moving}
        status, _ = await self.api.call("handoff", "POST", f"/v1/shards/{verb}", {"prefix": prefix}, **about)
        if status == 202:
            self.latest = moving
            self.begun.set()
        return status == 202

    async def overload(self, faults, processes):
        flood = Flood(self.api)
        await flood.open()
        print(time.strftime("%T"), "overload", flush=True)
        at, until = await flood.overload(processes)
        faults.write("fault", do="overload", scope="load", nodes=[], at=at, until=until)
        await flood.count()

    async def next_handoff(self):
        """Waits a little for a handoff to begin, and returns the shard that gives in the latest one."""
        self.begun.clear()
        try:
            await asyncio.wait_for(self.begun.wait(), 3)
        except TimeoutError:
            pass
        return self.owner(self.latest)

    def owner(self, prefix):
        lowest = prefix.ljust(64, "0")
        return next(shard for shard in self.shards if lowest.startswith(shard["prefix"]))
