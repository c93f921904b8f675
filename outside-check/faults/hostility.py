"""The holder of a weak token does its worst to one node. That excuses nothing: every honest call is judged as in the calm."""

import asyncio
import time
from asyncio import sleep
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from faults.episodes import REST
from faults.upkeep import Upkeep
from recorder import attacks
from recorder.flood import WARM_UP, Flood


class Hostility(Upkeep):
    async def attack(self, how, wish, *arguments, processes=attacks.PROCESSES):
        """Runs `how` in that many processes at once, with one new token, and returns what they counted."""
        _, made = await self.ask("POST", "/v1/tokens", {"name": "hostile", **wish})
        target = self.rng.choice(self.steward.cluster["nodes"])
        cluster = {**self.steward.cluster, "nodes": [target], "token": made["token"]}
        with self.fault(how.__name__, "one", [], hostile=True, target=target["name"]) as about:
            loop, share = asyncio.get_running_loop(), (attacks.run, time.time() + WARM_UP, how, cluster, *arguments)
            with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
                counts = await asyncio.gather(*(loop.run_in_executor(pool, *share) for _ in range(processes)))
            about["counted"] = counted = sum(counts, Counter())
            about["landed"] = any(counted[sign] for sign in ("answers", 200, "paid"))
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
        counted = await self.attack(attacks.hog_with_old_keys, wish, flood.template, self.rng.random(), processes=1)
        _, sink = await self.ask("GET", f"/v1/accounts/{flood.sink}")
        fits = counted["paid"] <= sink["balance"] <= counted["sent"]
        self.claim("kept", "a hostile token's payments are each made once at most, and kept", fits, [counted, sink])


HOSTILITY = ["pipeline", "stampede", "hog_with_old_keys"]
