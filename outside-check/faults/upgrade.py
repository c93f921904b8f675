"""A rolling upgrade that goes back half way and then through, as docs/guides/upgrade.md has it. It may fail no payment."""

import time
from asyncio import sleep
from pathlib import Path

from faults.disasters import command
from faults.episodes import REST
from faults.upkeep import Upkeep

NEWER = "pennyrail-newer"  # the name of the program to upgrade to, beside the one that the nodes start with


class Upgrade(Upkeep):
    async def install(self, program, nodes):
        for node in nodes:
            node.command[0] = program
            self.writer.write("program", node=node.name, is_newer=False, at=time.time())
            await self.restart(node)
            self.writer.write("program", node=node.name, is_newer=Path(program).name == NEWER, at=time.time())

    async def finish(self, program):
        return await command(program, "upgrade", "--node", self.rng.choice(self.nodes).addr)

    async def upgrade(self):
        old, new = self.nodes[0].command[0], self.nodes[0].data.parents[1] / NEWER
        before = (await self.ask("GET", "/v1/status"))[1]["format"]
        half = self.rng.sample(self.nodes, len(self.nodes) // 2 + 1)
        await self.install(new, half)
        early = await self.finish(new)
        self.claim("upgrade", "an upgrade is not finished while a node has the old program", early.returncode, early.stderr)
        await self.kill()
        await self.install(old, half)
        await self.install(new, self.rng.sample(self.nodes, len(self.nodes)))
        await self.await_health()
        await self.steward.next_handoff()
        done = await self.finish(new)
        await self.crash("kill", self.rng.choice(self.nodes), lambda: None, REST)
        await sleep(REST)
        after = (await self.ask("GET", "/v1/status"))[1]["format"]
        seen = [before, after, done.stderr]
        self.claim("upgrade", "a finished upgrade raises the format", not done.returncode and after == before + 1, seen)
