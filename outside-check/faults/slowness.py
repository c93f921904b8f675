"""Nodes that are stopped for a share of every 100 ms."""

import asyncio
import time
from asyncio import sleep

from faults.episodes import REST, Episodes

PERIOD = 0.1
MOVED = 35  # 3 s to give up its leads, 20 s to count as degraded, and the rest to move its replicas


class Slowness(Episodes):
    async def stutter(self, seconds=8):
        node = await self.aim()
        with self.fault("stutter", "one", [node], replaced_in=MOVED):
            await asyncio.to_thread(stop_and_go, [node], 0.8, seconds)
        await sleep(REST)

    async def stutter_for_long(self):
        await self.stutter(MOVED + 2)

    async def stutter_all(self):
        """No node is slower than its peers, and no call is excused."""
        with self.fault("stutter_all", "one", []):
            await asyncio.to_thread(stop_and_go, self.nodes, 0.4, 6)
        await sleep(REST)


def stop_and_go(nodes, share, seconds):
    end = time.time() + seconds
    while time.time() < end:
        for node in nodes:
            node.pause()
        time.sleep(PERIOD * share)
        for node in nodes:
            node.resume()
        time.sleep(PERIOD * (1 - share))


SLOWNESS = ["stutter", "stutter_for_long", "stutter_all"]
