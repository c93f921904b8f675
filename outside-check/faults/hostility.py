"""The holder of a weak token does its worst to one node. That excuses nothing: every honest call is judged as in the calm."""

import asyncio
from asyncio import sleep
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from faults.episodes import REST
from faults.upkeep import Upkeep
from recorder import attacks
from recorder.flood import Flood


class Hostility(Upkeep):
    async def attack(self, how, wish, *arguments):
        """Runs `how` in a process of its own, with a new token, and returns what it counted."""
        _, made = await self.ask("POST", "/v1/tokens", {"name": "hostile", **wish})
        target = self.rng.choice(self.steward.cluster["nodes"])
        cluster = {**self.steward.cluster, "nodes": [target], "token": made["token"]}
        with self.fault(how.__name__, "one", [], hostile=True, target=target["name"]) as about:
            with ProcessPoolExecutor(1, get_context("spawn")) as pool:
                counted = await asyncio.get_running_loop().run_in_executor(pool, attacks.run, how, cluster, *arguments)
            about["counted"] = counted
        await sleep(REST)
        return counted

    async def pipeline(self):
        await self.attack(attacks.pipeline, {"scopes": ["read"], "rate": 1})

    async def stampede(self):
        counted = await self.attack(attacks.stampede, {"scopes": ["read"], "connections": attacks.STAMPEDE})
        self.claim("fair", "thousands of connections may open at once", set(counted) == {200}, counted)

    async def hog_with_old_keys(self):
        flood = Flood(self.steward.api)
        await flood.open()
        wish = {"scopes": ["pay"], "payers": flood.payers}
        counted = await self.attack(attacks.hog_with_old_keys, wish, flood.template, self.rng.random())
        _, sink = await self.ask("GET", f"/v1/accounts/{flood.sink}")
        fits = counted["paid"] <= sink["balance"] <= counted["sent"]
        self.claim("kept", "a hostile token's payments are each made once at most, and kept", fits, [counted, sink])


HOSTILITY = ["pipeline", "stampede", "hog_with_old_keys"]
