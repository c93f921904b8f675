"""A rolling restart that is gated on /readyz alone."""

import time
from asyncio import sleep

from faults.episodes import REST
from faults.upkeep import Upkeep

READY = 10  # the documents give no figure. After this long a node that is away would be replaced


class Readiness(Upkeep):
    async def kill_when_ready(self):
        """Each node is killed as soon as the last is ready. If that one said so too early, a shard loses its majority."""
        for node in self.rng.sample(self.nodes, 5):
            await self.crash("kill", node, lambda: None, 0)
            deadline = time.time() + READY
            while (seen := await self.steward.api.ready(node.name))[0] != 200 and time.time() < deadline:
                await sleep(0.02)
            self.claim("ready", "a node that has restarted becomes ready", seen[0] == 200, seen)
        await sleep(REST)
