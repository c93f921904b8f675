"""The hardest handoffs, at the size that one machine can record singly."""

import asyncio
from asyncio import sleep

from faults import network
from ids import new_key
from judge import judge_scene
from recorder.api import each
from recorder.batches import Batches
from scenes.stage import within

LAG = 50_000  # transfers
HANDOFF = 2  # seconds

async def claim_all(stage, promise):
    await stage.close_books()
    broken = sorted(judge_scene(stage.lines()).broken())
    stage.claim(promise, "every other promise held in this scene", not broken, broken)

async def lagging_merge(stage):
    """A follower of each child lags as they merge. A split is asked for all the while, and the giver's leader dies."""
    takers, givers = await stage.found_two_shards_apart()
    sides, laggards = [await stage.accounts(prefix, 100) for prefix in "01"], (takers[-1], givers[-1])
    doors = [takers[0], takers[1], givers[1]]
    batches = Batches(stage.api_for(doors), stage.world)

    async def pay(side):
        unanswered = [(new_key(stage.rng), *stage.rng.sample(side, 2), 1) for _ in range(1000)]
        while unanswered:
            unanswered = await batches.send_batch(unanswered)

    def split():
        return stage.ask("POST", "/v1/shards/split", {"prefix": stage.rng.choice(("", "0", "1"))}, at=stage.rng.choice(doors))

    with stage.pausing(*laggards):
        await each(sides * (LAG // 1000), pay, at_once=4)
        for node in laggards:
            node.flag("drag").touch()
    async with stage.load(doors), stage.served("B6 B14", "a moving range is served within 2 s", sides[1], doors, HANDOFF + 0.2):
        await stage.order("POST", "/v1/shards/merge", {"prefix": "1"}, at=doors[0])
        async with stage.repeating(split, 20):
            await sleep(stage.rng.uniform(0, 0.1))
            await stage.kill(givers[0])
            await sleep(4)
        await stage.start(givers[0])
    for node in laggards:
        node.flag("drag").unlink()
    await claim_all(stage, "B14")

async def hot_prefix(stage):
    """A shard that is cut off commits payments to merchants whose prefix splits again and again. It splits too, with those receipts."""
    senders, receivers = await stage.found_two_shards_apart()
    riders, merchants = await stage.accounts("0", 20), await stage.accounts("1111", 20, balance=0)
    await each(merchants, lambda merchant: stage.pay(riders[0], merchant, 1))
    near, far = stage.api_for(senders), stage.api_for(receivers)

    def pay():
        return near.transfer(new_key(stage.rng), stage.rng.choice(riders), stage.rng.choice(merchants), stage.rng.randint(1, 999), "committed")

    async def split(prefix, nodes):
        async def is_done():
            await stage.ask("POST", "/v1/shards/split", {"prefix": prefix}, at=nodes[0])
            return prefix + "1" in await stage.listing("shards", at=nodes[0])

        stage.claim("B10 B15", "a shard splits while another is cut off", await within(20, is_done), prefix)

    async with stage.repeating(pay, 100), stage.repeating(lambda: far.read(stage.rng.choice(merchants)), 20):
        with stage.cutting(network.between(senders, receivers)):
            await sleep(2)
            for depth in range(1, 6):
                await asyncio.gather(split("1" * depth, receivers), split("0" * depth, senders))
        for depth in range(6, 2, -1):
            await stage.merge("1" * depth)
    await claim_all(stage, "B15")

SCENES = [lagging_merge, hot_prefix]
