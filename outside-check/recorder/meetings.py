"""Floods that meet a handoff on purpose. They need only the API, so they can be played on any cluster."""

import asyncio
import time
from asyncio import sleep

from record import DEPTH
from recorder.flood import SECONDS, WARM_UP, Flood

# For each: who pays whom, what is asked for, and how many seconds into the flood.
# Late in a flood, the range that moves has millions of keys to take along, or of credits to send or to receive.
MEETINGS = {
    "flood_merge": ("moving", "moving", ["merge"], 0),
    "flood_late_merge": ("moving", "moving", ["merge"], SECONDS - 4),
    "flood_taker": ("staying", "staying", ["merge"], 2),
    "flood_split": ("moving", "moving", ["split"], 0),
    "flood_late_split": ("moving", "moving", ["split"], SECONDS - 4),
    "flood_to_and_fro": ("moving", "moving", ["split", "merge"] * SECONDS, 1),
    "flood_out_of_handoffs": ("moving", "far", ["merge", "split"] * SECONDS, 3),
    "flood_into_handoffs": ("far", "moving", ["merge", "split"] * SECONDS, 3),
}
SHAPING = 30  # seconds. With no fault and no flood, a few handoffs take about one each
CALM = 18  # after a flood: the 10 s that it may take to recover, and 8 in which to show that it has


async def meet(steward, faults, name, processes, harm=None):
    """`harm(prefix)` runs from the moment that the load rises."""
    payers, payee, verbs, after = MEETINGS[name]
    stem = f"{steward.api.rng.getrandbits(DEPTH - 1):0{DEPTH - 1}b}"
    ranges = {"moving": stem + "1", "staying": stem + "0", "far": "10"[int(stem[0])] * DEPTH}
    flood = Flood(steward.api, ranges[payers], ranges[payee] if payee != payers else None)
    await flood.open()

    async def hand_off():
        """Returns how many began."""
        await sleep(WARM_UP + after)
        end, begun = time.time() + SECONDS - after, 0
        while time.time() < end and begun < len(verbs):
            verb = verbs[begun]
            begun += await steward.ask(verb, stem if verb == "split" else stem + "1")
            await sleep(0.1)
        return begun

    async def do_harm():
        if harm:
            await sleep(WARM_UP)
            await harm(flood.prefix)

    async with steward.hands_off:
        ready = await shape(steward, stem, halved=verbs[0] == "merge")
        claim = {"promise": "mends", "text": "shards split and merge in the calm before a flood"}
        faults.write("claim", **claim, holds=ready, seen=steward.shards, at=time.time())
        print(time.strftime("%T"), name, flood.prefix, flush=True)
        (at, until), begun, _ = await asyncio.gather(flood.overload(processes), hand_off(), do_harm())
    faults.write("fault", do=name, scope="load", nodes=[], at=at, until=until, moving=stem + "1", landed=begun > 0)
    await sleep(CALM)
    await flood.count()


async def shape(steward, stem, halved):
    """Makes `stem` one shard, or two, with no handoff under way."""
    end = time.time() + SHAPING
    while time.time() < end:
        await sleep(0.5)
        status, seen = await steward.api.health()
        if status != 200 or any(handoff["stage"] not in ("released", "aborted") for handoff in seen["handoffs"]):
            continue
        await sleep(1.2)  # a status may be a second old
        # The longest prefix under the stem can always merge, since its sibling cannot be split further.
        under = [shard["prefix"] for shard in steward.shards if shard["prefix"].startswith(stem)]
        owner = max(under, key=lambda prefix: (len(prefix), prefix), default=steward.owner(stem)["prefix"])
        if len(owner) == len(stem) + halved:
            return True
        await steward.ask("merge" if len(owner) > len(stem) else "split", owner)
    return False
