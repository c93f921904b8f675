"""Floods that meet a handoff on purpose. They need only the API, so they can be played on any cluster."""

import asyncio
import time
from asyncio import sleep

from record import DEPTH
from recorder.flood import SECONDS, WARM_UP, Flood

# For each: the last bit of the flooded prefix, what is asked of it, and how many seconds into the flood.
# It is the half that ends in 1 that moves. Late in a flood it has millions of keys to take along.
MEETINGS = {
    "flood_merge": ("1", ["merge"], 0),
    "flood_late_merge": ("1", ["merge"], SECONDS - 4),
    "flood_taker": ("0", ["merge"], 2),
    "flood_split": ("1", ["split"], 0),
    "flood_late_split": ("1", ["split"], SECONDS - 4),
    "flood_to_and_fro": ("1", ["split", "merge"] * SECONDS, 1),
}
SHAPING = 30  # seconds. With no fault and no flood, a few handoffs take about one


async def meet(steward, faults, name, processes, harm=None):
    """`harm(prefix)` runs from the moment that the load rises."""
    bit, verbs, after = MEETINGS[name]
    stem = f"{steward.api.rng.getrandbits(DEPTH - 1):0{DEPTH - 1}b}"
    flood = Flood(steward.api, stem + bit)
    await flood.open()

    async def hand_off():
        await sleep(WARM_UP + after)
        end = time.time() + SECONDS - after
        for verb in verbs:
            while time.time() < end and not await steward.ask(verb, stem if verb == "split" else stem + "1"):
                await sleep(0.1)

    async def do_harm():
        if harm:
            await sleep(WARM_UP)
            await harm(flood.prefix)

    async with steward.hands_off:
        ready = await shape(steward, stem, halved=verbs[0] == "merge")
        claim = {"promise": "mends", "text": "shards split and merge in the calm before a flood"}
        faults.write("claim", **claim, holds=ready, seen=steward.shards, at=time.time())
        print(time.strftime("%T"), name, flood.prefix, flush=True)
        (at, until), *_ = await asyncio.gather(flood.overload(processes), hand_off(), do_harm())
    faults.write("fault", do=name, scope="load", nodes=[], at=at, until=until, moving=stem + "1")
    await flood.count()


async def shape(steward, stem, halved):
    """Makes `stem` one shard, or two."""
    end = time.time() + SHAPING
    while time.time() < end:
        await sleep(0.5)
        owner = steward.owner(stem + "1")["prefix"]
        if len(owner) == len(stem) + halved:
            return True
        await steward.ask("merge" if len(owner) > len(stem) else "split", owner)
    return False
