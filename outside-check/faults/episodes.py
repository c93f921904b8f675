"""The faults, one episode at a time, most of them aimed at a handoff that has just begun.

Each writes a `fault` line: `do`, the `nodes` that are out, `at`, `until`, and a `scope` that says
which time promise applies: `one` node, `two` nodes, `all`, or too much `load`.
"""

import asyncio
import os
import subprocess
import time
from asyncio import sleep
from contextlib import contextmanager

from faults import network

REST = 3  # after a fault that leaves every disk vouched for
MEND = 15  # after any other: 10 s for a node to count as dead, and 5 s to replace its replicas


class Episodes:
    def __init__(self, nodes, steward, writer, rng):
        self.nodes, self.steward, self.writer, self.rng = nodes, steward, writer, rng

    @contextmanager
    def fault(self, do, scope, nodes, **about):
        """States a fault that lasts as long as the block, which may add to `about`."""
        at = time.time()
        print(time.strftime("%T"), do, *(node.name for node in nodes), flush=True)
        yield about
        names = [node.name for node in nodes]
        self.writer.write("fault", do=do, scope=scope, nodes=names, at=at, until=time.time(), **about)

    async def aim(self):
        """Mostly the leader that is giving a range away, at some point of the handoff."""
        giver = await self.steward.next_handoff()
        await sleep(self.rng.choice((0.02, 0.1, 0.4)) * self.rng.random())
        anyone = self.rng.choice(self.nodes)
        leader = next((node for node in self.nodes if node.name == giver["leader"]), anyone)
        return leader if self.rng.random() < 0.7 else anyone

    async def crash(self, do, node, harm, rest):
        """Kills the node, calls `harm()` while it is down, starts it, and rests for that many seconds."""
        with self.fault(do, "one", [node]) as about:
            await node.gone()
            about["file"] = harm()
            await sleep(self.rng.choice((0, 0.3, 2.5)))
            await node.start()
        await sleep(rest)

    async def kill(self):
        await self.crash("kill", await self.aim(), lambda: None, REST)

    async def reboot(self):
        node = await self.aim()
        await self.crash("reboot", node, node.lose_witness, MEND)

    async def wipe(self):
        node = await self.aim()
        await self.crash("wipe", node, node.wipe, MEND)

    async def corrupt(self):
        node = await self.aim()
        await self.crash("corrupt", node, lambda: node.corrupt(self.rng), MEND)

    async def backed_up(self):
        """A node whose folder was copied at least a handoff ago."""
        node = await self.aim()
        with self.fault("pause", "one", [node]):
            node.pause()
            await sleep(0.05)
            await asyncio.to_thread(node.back_up)
            node.resume()
        await sleep(REST)
        await self.steward.next_handoff()
        return node

    async def roll_back(self):
        node = await self.backed_up()
        await self.crash("roll_back", node, node.roll_back, MEND)

    async def roll_back_and_reboot(self):
        node = await self.backed_up()

        def harm():
            node.roll_back()
            node.lose_witness()

        await self.crash("roll_back_and_reboot", node, harm, MEND)

    async def pause(self):
        node = await self.aim()
        with self.fault("pause", "one", [node]):
            node.pause()
            await sleep(self.rng.choice((0.4, 2.5, 2.5)))
            node.resume()
        await sleep(REST)

    async def sever(self, do, node, links, **about):
        with self.fault(do, "one", [node], **about):
            network.cut(links)
            await sleep(2.5)
            network.heal(links)
        await sleep(REST)

    async def isolate(self):
        node = await self.aim()
        await self.sever("isolate", node, network.between([node], self.nodes))

    async def cut_partly(self):
        node = await self.aim()
        others = self.rng.sample([other for other in self.nodes if other is not node], 2)
        await self.sever("cut_partly", node, network.between([node], others), harms_links=True)

    async def die(self):
        """Stays dead until its replicas must have been replaced."""
        node = await self.aim()
        with self.fault("die", "one", [node]):
            await node.gone()
            await sleep(MEND + 1)
            await node.start()
        await sleep(REST)

    async def lose_archive(self):
        with self.fault("lose_archive", "one", []):
            self.nodes[0].set_archive_away(True)
            await sleep(3)
            await self.kill()
            self.nodes[0].set_archive_away(False)
        await sleep(REST)

    async def lose_majority(self):
        """Pauses both followers of one shard, while no handoff blurs which shards that leaves a majority."""
        async with self.steward.hands_off:
            await sleep(REST)
            if not (shards := await self.steward.agreed_shards()):
                return
            shard = self.rng.choice(shards)
            followers = [name for name in shard["replicas"] if name != shard["leader"]]
            victims = [node for node in self.nodes if node.name in followers]
            with self.fault("lose_majority", "two", victims, shards=shards):
                for node in victims:
                    node.pause()
                await sleep(3)
                for node in victims:
                    node.resume()
            await sleep(REST + 2)

    async def blackout(self, do, harm, rest=MEND):
        with self.fault(do, "all", self.nodes):
            for node in self.nodes:
                node.kill()
            await asyncio.gather(*(node.reap() for node in self.nodes))
            for node in self.nodes:
                node.lose_witness()
            harm()
            for node in self.rng.sample(self.nodes, len(self.nodes)):
                await node.start()
                await sleep(0 if all(node.process for node in self.nodes) else self.rng.random() / 2)
        await sleep(rest)

    async def power_cut(self):
        await self.aim()
        await self.blackout("power_cut", lambda: None)

    async def power_cut_with_old_disk(self):
        """A shard that then waits for `trust` is a breach. It is given, or later faults would go beyond the model and leave no verdict on the money."""
        node = await self.backed_up()
        await self.blackout("power_cut_with_old_disk", node.roll_back)
        _, status = await self.steward.api.health(node=node.name)
        if stranded := [finding for finding in (status or {}).get("findings", ()) if finding["code"] == "needs_trust"]:
            self.writer.write("claim", promise="power", text="no shard needs `trust` while all nodes are up", holds=False, seen=stranded)
            with self.fault("wipe_and_trust", "all", self.nodes) as about:
                await node.gone()
                about["said"] = await self.trust_without(node)
                node.wipe()
                await node.start()
            await sleep(MEND)

    async def trust_without(self, lost):
        """The missing disk is gone for good, so the guide allows the stronger word if a kill has torn a write."""
        nodes, environment = [node for node in self.nodes if node is not lost], {**os.environ, "PENNYRAIL_TOKEN": lost.secret}

        async def run(*words):
            command = [nodes[0].command[0], *words, "--node", ",".join(node.addr for node in nodes)]
            done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, env=environment)
            return done.stdout + done.stderr

        said = await run("trust", "--lost", lost.name)
        if "--broken-logs" in await run("status"):
            said += await run("trust", "--lost", lost.name, "--broken-logs")
        return said

    async def sabotage(self):
        """Puts every disk back at once. No ledger survives that, so the check must fail."""
        await self.blackout("back_up", lambda: [node.back_up() for node in self.nodes])
        await self.blackout("sabotage", lambda: [node.roll_back() for node in self.nodes])

    async def power_cut_and_trust(self):
        """One disk does not survive, and its node stays down until the operator has trusted the rest."""
        lost = await self.aim()
        rest = [node for node in self.nodes if node is not lost]
        with self.fault("power_cut_and_trust", "all", self.nodes) as about:
            for node in self.nodes:
                node.kill()
            for node in self.nodes:
                await node.reap()
                node.lose_witness()
            lost.wipe()
            await asyncio.gather(*(node.start() for node in rest))
            await sleep(2)
            about["said"] = await self.trust_without(lost)
        at = time.time()
        await sleep(6)
        await lost.start()
        self.writer.write("absence", nodes=[lost.name], at=at - 1, until=time.time())
        await sleep(MEND)

    async def storm(self):
        """Every node at once suffers a run of faults that spare its disk."""
        with self.fault("storm", "all", self.nodes) as about:
            end = time.time() + 12
            about["blows"] = sum(await asyncio.gather(*(self.batter(node, end) for node in self.nodes)), [])
        await sleep(MEND)

    async def batter(self, node, end):
        blows = []
        while time.time() + (calm := self.rng.uniform(0.3, 4)) < end:
            await sleep(calm)
            blows.append(blow := self.rng.choice(("kill", "reboot", "pause", "cut_one_way", "cut_one_way")))
            length = self.rng.uniform(0.1, 1.5)
            if blow == "pause":
                node.pause()
                await sleep(length)
                node.resume()
            elif blow == "cut_one_way":
                links = [(node, other) for other in self.rng.sample(self.nodes, 3) if other is not node]
                network.cut(links)
                await sleep(length)
                network.heal(links)
            else:
                await node.gone()
                if blow == "reboot":
                    node.lose_witness()
                await sleep(length)
                await node.start()
        return blows


ROUND = ["kill", "pause", "isolate"] * 2 + [
    "cut_partly",
    "lose_majority",
    "lose_archive",
    "die",
    "reboot",
    "wipe",
    "corrupt",
    "roll_back",
    "roll_back_and_reboot",
    "power_cut",
    "power_cut_with_old_disk",
    "power_cut_and_trust",
    "storm",
]


async def play(episodes, names):
    await sleep(REST)
    for name in episodes.rng.sample(names, len(names)):
        await getattr(episodes, name)()
