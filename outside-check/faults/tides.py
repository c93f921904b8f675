"""The ledger splits, merges and moves by its own policy, while the load rises and falls and nodes fail.

No request says when it begins to, so the faults are aimed by the `decided` lines of the nodes' logs.
"""

import asyncio
import re
import time
from asyncio import sleep
from contextlib import ExitStack, asynccontextmanager
from itertools import cycle

from faults.episodes import MEND, REST
from faults.floods import Floods
from recorder.flood import WARM_UP, Flood
from recorder.tide import Tide

LOW, HIGH = 1000, 30_000  # transfers a second, on top of the clients' own
RISE, TOP, FALL, EBB = 20, 5, 10, 30  # seconds
BY_RATE = {"autoscale": True, "split_above": 4000, "merge_below": 2000, "merge_after_s": 2}
BY_HEAT = {"autoscale": True, "split_above": None, "merge_below": None, "merge_after_s": 2}
CHASE = 3  # the documents give no figure. More splits than this in one flood are taken for a chase
DECISION = re.compile(r'INFO (.*?) event="decided" shard=([01]*)\*.* why="(.*)"')


class Tides(Floods):
    decided = None  # while the ledger scales, an event that each decision sets
    decider = None  # the node that made the latest
    splits = 0  # decided so far

    async def aim(self):
        """Mostly the node that has just decided something."""
        if not self.decided:
            return await super().aim()
        self.decided.clear()
        try:
            await asyncio.wait_for(self.decided.wait(), 4)
        except TimeoutError:
            return self.rng.choice(self.nodes)
        decider = self.decider
        await sleep(self.rng.choice((0.02, 0.1, 0.4)) * self.rng.random())
        return decider if self.rng.random() < 0.7 else self.rng.choice(self.nodes)

    async def read_decisions(self):
        with ExitStack() as stack:
            logs = {node: stack.enter_context(open(node.log)) for node in self.nodes}
            for log in logs.values():
                log.seek(0, 2)
            while True:
                for node, log in logs.items():
                    for what, shard, why in DECISION.findall(log.read()):
                        if "an operator asked" not in why:
                            self.writer.write("decided", node=node.name, at=time.time(), what=what, shard=shard, why=why)
                            self.decider, self.splits = node, self.splits + what.startswith("split")
                            self.decided.set()
                await sleep(0.01)

    async def set_policy(self, wish):
        seen = await self.ask("PATCH", "/v1/policy", wish)
        self.claim("scales", "the policy can be changed", seen[0] == 200, seen)

    @asynccontextmanager
    async def scaling(self, policy):
        self.decided = asyncio.Event()
        reading = asyncio.create_task(self.read_decisions())
        await self.set_policy(policy)
        yield
        await self.set_policy({"autoscale": False})
        reading.cancel()
        self.decided = None

    async def day(self, faults):
        """One rise and fall, with `faults` in turn for as long as it lasts. Returns how many shards there were meanwhile."""
        tide = Tide(self.steward.api)
        await tide.open()

        async def flow():
            dawn = len(self.steward.shards)
            await tide.flow(LOW, HIGH, RISE)
            await tide.flow(HIGH, HIGH, TOP)
            rush = len(self.steward.shards)
            await tide.flow(HIGH, LOW, FALL)
            await sleep(EBB)
            return dawn, rush, len(self.steward.shards)

        async with self.scaling(BY_RATE):
            await sleep(10)
            flowing = asyncio.create_task(flow())
            turns = cycle(self.rng.sample(faults, len(faults)))
            while not flowing.done():
                await next(turns)()
        await sleep(REST)
        await tide.count()
        return flowing.result()

    async def day_alone(self, *faults):
        async with self.steward.still():
            dawn, rush, night = shards = await self.day(faults)
        self.claim("scales", "shards split as the load rises, and merge once it has fallen", dawn < rush > night, shards)
        await sleep(REST)

    async def tide_and_crashes(self):
        await self.day_alone(self.kill, self.kill, self.pause, self.isolate, self.cut_partly)

    async def tide_and_lost_disks(self):
        await self.day_alone(self.wipe, self.reboot, self.corrupt, self.die)

    async def tide_and_power_cuts(self):
        await self.day_alone(self.power_cut, self.storm)

    async def tide_and_operator(self):
        """The operator goes on splitting and merging, against the policy."""
        await self.day([self.kill, self.pause, self.isolate])

    async def surge(self):
        await self.swamp("surge", Flood(self.steward.api))

    async def hot_account(self):
        """Splitting cannot help one payer."""
        flood = Flood(self.steward.api, payers=1)
        splits = await self.swamp("hot_account", flood)
        self.claim("scales", "one hot account is not chased", splits <= CHASE, splits)

    async def swamp(self, do, flood):
        """A flood under the default policy, which goes by heat. Returns how many splits were decided in it."""
        await flood.open()

        async def harm():
            await sleep(WARM_UP)
            await self.kill()

        async with self.steward.still(), self.scaling(BY_HEAT):
            await sleep(MEND)
            before = self.splits
            (at, until), _ = await asyncio.gather(flood.overload(processes=4), harm())
            splits = self.splits - before
            self.writer.write("fault", do=do, scope="load", nodes=[], at=at, until=until, moving=flood.prefix)
            await sleep(MEND)
            await self.kill()
            await self.pause()
        await sleep(REST)
        await flood.count()
        return splits


TIDES = ["tide_and_crashes", "tide_and_lost_disks", "tide_and_power_cuts", "tide_and_operator", "surge", "hot_account"]
