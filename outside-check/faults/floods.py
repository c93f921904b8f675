"""A flood together with something else: a handoff, a dead leader, a replica's rebuild, a power cut, or a poor archive."""

from asyncio import sleep
from functools import partialmethod

from faults import network
from faults.strain import Strain
from recorder.flood import SECONDS
from recorder.meetings import MEETINGS, meet


class Floods(Strain):
    async def flood(self, meeting, harm=None):
        await meet(self.steward, self.writer, meeting, processes=4, harm=harm)

    async def leader_of(self, prefix):
        """Whoever leads it some seconds into the flood."""
        await sleep(self.rng.uniform(1, SECONDS / 2))
        anyone = self.rng.choice(self.nodes)
        return next((node for node in self.nodes if node.name == self.steward.owner(prefix)["leader"]), anyone)

    async def flood_and_kill(self):
        async def harm(prefix):
            await self.crash("kill", await self.leader_of(prefix), lambda: None, 0)

        await self.flood("flood_to_and_fro", harm)

    async def flood_and_isolate(self):
        async def harm(prefix):
            node = await self.leader_of(prefix)
            await self.sever("isolate", node, network.between([node], self.nodes))

        await self.flood("flood_to_and_fro", harm)

    async def flood_and_wipe(self):
        """The replica is rebuilt under the flood, and then a merge is asked for."""

        async def harm(prefix):
            node = await self.leader_of(prefix)
            await self.crash("wipe", node, node.wipe, 0)

        await self.flood("flood_late_merge", harm)

    async def flood_without_archive(self):
        """The archive comes back as the load falls, to a shard that has been handing its backlog to and fro."""

        async def harm(_):
            with self.fault("lose_archive", "one", []):
                self.nodes[0].set_archive_away(True)
                await sleep(SECONDS)
                self.nodes[0].set_archive_away(False)

        await self.flood("flood_to_and_fro", harm)

    async def flood_with_slow_archive(self):
        """It stays slow until service should be normal again."""
        with self.fault("slow_archive", "one", []) as about:
            for node in self.nodes:
                node.flag("slow").touch()
            await self.flood("flood_merge")
            for node in self.nodes:
                node.flag("slow").unlink()
            about["landed"] = any([node.take_hit() for node in self.nodes])

    async def flood_and_cut_power(self):
        """As the load falls, with a merge under way and the logs at their longest."""

        async def harm(_):
            await sleep(SECONDS - 0.5)
            await self.blackout("power_cut", lambda: None, rest=0)

        await self.flood("flood_late_merge", harm)


# Each meeting is also a fault by itself.
for name in MEETINGS:
    setattr(Floods, name, partialmethod(Floods.flood, name))

FLOODS = [*MEETINGS, "flood_and_kill", "flood_and_isolate", "flood_and_wipe", "flood_and_cut_power"]
FLOODS += ["flood_without_archive", "flood_with_slow_archive"]
