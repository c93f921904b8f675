"""A zone is lost in the middle of a split, and shards go on splitting and merging without it."""

import asyncio
import time
from asyncio import sleep
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from faults import network
from faults.node import Node
from scenes.stage import Stage, within

ZONE = 2.2  # seconds: the promise's two, and the allowance that the scenes of handoffs make for the call itself
RESHAPE_TIMEOUT = 20  # seconds. The documents state no limit


async def found_in_zones(stage: Stage, count: int) -> list[list[Node]]:
    """Returns the nodes of each of three zones."""
    nodes = await stage.found(count, zones=3)
    await stage.await_nodes(count)
    await stage.await_health()
    return [nodes[zone::3] for zone in range(3)]


async def claim_spread(stage: Stage, zones: list[list[Node]]) -> None:
    zone_of = {node.name: index for index, zone in enumerate(zones) for node in zone}
    for shard in (await stage.listing("shards")).values():
        shares = Counter(zone_of[name] for name in shard["replicas"])
        stage.claim("N19", "no zone holds a majority of a shard", 2 * max(shares.values()) <= shares.total(), shard)


async def claim_reshaped(stage: Stage, promises: str, verb: str, prefix: str, doors: list[Node]) -> None:
    async def is_done() -> bool:
        door = stage.rng.choice(doors)
        if (prefix + "1" if verb == "split" else prefix[:-1]) in await stage.listing("shards", at=door):
            return True
        await stage.ask("POST", f"/v1/shards/{verb}", {"prefix": prefix}, at=door)
        return False

    stage.claim(promises, f"a {verb} ends meanwhile", await within(RESHAPE_TIMEOUT, is_done), prefix)


@asynccontextmanager
async def killed(stage: Stage, zone: list[Node]) -> AsyncIterator[None]:
    await stage.kill(*zone, reboot=stage.rng.random() < 0.5)
    yield
    await stage.start(*zone)


@asynccontextmanager
async def cut_off(stage: Stage, zone: list[Node]) -> AsyncIterator[None]:
    with stage.cutting(network.between(zone, [node for node in stage.nodes if node not in zone])):
        yield


async def lose_zones_in_splits(stage: Stage, lost: Callable) -> None:
    """The zone is that of the giver's leader or of a follower, ever later in the split. The last outage outlasts the wait for a repair."""
    zones = await found_in_zones(stage, 6)
    accounts = await stage.accounts("", 24)
    async with stage.load(), stage.repeating(lambda: claim_spread(stage, zones), 2), stage.repeating(stage.api.audit, 1):
        for turn, seconds in enumerate((3, 3, 3, 3, 13)):
            await stage.await_health()
            holder = (await stage.holders(""))[turn % 2]
            zone = next(zone for zone in zones if holder in zone)
            others = [node for node in stage.nodes if node not in zone]
            async with stage.served("N19", "every shard serves within 2 s of a zone's loss", accounts, others, ZONE):
                with stage.dragging():
                    await stage.order("POST", "/v1/shards/split", {"prefix": ""}, at=holder)
                    await sleep(0.03 * turn)
                async with lost(stage, zone):
                    returns = time.time() + seconds
                    await claim_reshaped(stage, "N19", "split", "", others)
                    await sleep(returns - time.time())
                    for verb, prefixes in (("split", ("0", "1")), ("merge", ("01", "11")), ("merge", ("1",))):
                        await asyncio.gather(*(claim_reshaped(stage, "N19", verb, prefix, others) for prefix in prefixes))


async def zone_killed_in_a_split(stage: Stage) -> None:
    await lose_zones_in_splits(stage, killed)


async def zone_cut_off_in_a_split(stage: Stage) -> None:
    """Callers still reach it."""
    await lose_zones_in_splits(stage, cut_off)


async def zones_lost_in_turn(stage: Stage) -> None:
    """Shards that were made without one zone must outlive every disk of the next, once status finds nothing wrong."""
    zones = await found_in_zones(stage, 6)
    accounts = await stage.accounts("", 24)
    async with stage.load(), stage.repeating(lambda: claim_spread(stage, zones), 2):
        for zone, prefix in zip(zones, ("", "1", "11")):
            others = [node for node in stage.nodes if node not in zone]
            async with stage.served("N19", "every shard serves within 2 s of a zone's loss", accounts, others, ZONE), killed(stage, zone):
                for node in zone if prefix else ():
                    node.wipe()
                await claim_reshaped(stage, "N19", "split", prefix, others)
                await sleep(3)
            await sleep(2)  # a status may be a second old
            await stage.await_health()


SCENES = [zone_killed_in_a_split, zone_cut_off_in_a_split, zones_lost_in_turn]
