"""Too much load, an archive that stays away, and syncs that hang on a majority."""

import asyncio
import os
import subprocess
from asyncio import sleep

from faults.episodes import MEND, REST
from faults.node import ARCHIVE_BUDGET
from faults.upkeep import Upkeep
from recorder.flood import Flood


class Strain(Upkeep):
    async def overload(self):
        await self.steward.overload(self.writer, processes=4)
        await sleep(MEND)

    async def spend_archive_budget(self):
        """A transfer is two records, so a shard should stop at about half as many transfers as its budget."""
        flood = Flood(self.steward.api)
        await flood.open()
        async with self.steward.hands_off:
            await sleep(REST)
            with self.fault("spend_archive_budget", "load", []):
                self.nodes[0].set_archive_away(True)
                paid = await flood.fill(ARCHIVE_BUDGET)
                self.nodes[0].set_archive_away(False)
        self.claim("archive", "a shard stops near its budget", 0.4 < paid / ARCHIVE_BUDGET < 0.6, paid)
        await sleep(MEND)
        await flood.count()

    async def hang_majority(self, with_leader):
        """Whoever counts an entry before it is synced commits now."""
        async with self.steward.hands_off:
            await sleep(REST)
            if not (shards := await self.steward.agreed_shards()):
                return
            shard = self.rng.choice(shards)
            followers = [name for name in shard["replicas"] if name != shard["leader"]]
            names = [shard["leader"], self.rng.choice(followers)] if with_leader else followers
            victims = [node for node in self.nodes if node.name in names]
            with self.fault("hang_majority", "two", victims, shards=shards) as about:
                for node in victims:
                    node.flag("hang").touch()
                await sleep(3)
                for node in victims:
                    node.flag("hang").unlink()
                about["landed"] = all([node.take_hit() for node in victims])
            await sleep(REST + 2)

    async def hang_followers(self):
        await self.hang_majority(with_leader=False)

    async def hang_leader_and_follower(self):
        await self.hang_majority(with_leader=True)

    async def knock_at_own_port(self):
        """The command line speaks to a node's other port, where tokens must count just the same."""
        node = self.rng.choice(self.nodes)

        async def knock(text, token, command, let_in):
            line = [node.command[0], *command, "--node", node.addr, "--json"]
            how = {"env": {**os.environ, "PENNYRAIL_TOKEN": token}, "capture_output": True, "text": True}
            done = await asyncio.to_thread(subprocess.run, line, **how)
            said = done.stdout + done.stderr
            holds = done.returncode == 0 if let_in else done.returncode != 0 and "token" in said
            self.claim("scopes", f"at a node's own port, {text}", holds, said)

        _, made = await self.ask("POST", "/v1/tokens", {"name": "reader", "scopes": ["read"]})
        await knock("a reader may read", made["token"], ["balance", "1"], True)
        for command in (["pay", "1", "2", "1"], ["split", ""], ["token", "list"], ["trust"], ["drain", node.name]):
            await knock(f"a reader may not {command[0]}", made["token"], command, False)
        await self.ask("DELETE", f"/v1/tokens/{made['id']}")
        for name, token in (("a revoked token", made["token"]), ("a false token", "pny_" + "0" * 64), ("no token", "")):
            await knock(f"{name} may not read", token, ["balance", "1"], False)


SYNC_FAULTS = ["hang_followers", "hang_leader_and_follower"]
STRAIN = SYNC_FAULTS + ["overload", "spend_archive_budget", "knock_at_own_port"]
