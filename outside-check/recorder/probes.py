"""Steady writes that stay inside each prefix, which time its stalls; and the machine's own state."""

import asyncio
import os
import time

from ids import new_key
from recorder.api import open_loop

RATE = 320  # a second, over all prefixes


async def probe(api, world, prefixes, stop):
    def writes(prefix):
        def write():
            payer, payee = api.rng.sample(world.probes[prefix], 2)
            return api.transfer(new_key(api.rng), payer, payee, 1, "committed", probe=prefix)

        return open_loop(write, RATE / len(world.probes), stop)

    await asyncio.gather(*map(writes, prefixes), watch_machine(api.writer, stop))


async def watch_machine(writer, stop):
    """The judge prints these beside a stall. They excuse nothing."""
    while not stop.is_set():
        before = time.time()
        await asyncio.sleep(0.1)
        writer.write("machine", at=before, late=time.time() - before - 0.1, load=os.getloadavg()[0])
