"""Nodes leave on notice, and the number of replicas changes, while shards split and merge."""

import asyncio
from asyncio import sleep

from faults.node import Node
from scenes.handoffs import HANDOFF
from scenes.stage import WAIT, Stage, within
from scenes.zones import claim_reshaped, claim_spread, found_in_zones


async def leave_and_destroy(stage: Stage, node: Node) -> None:
    code, said = await stage.command("leave", "--data", node.data, "--timeout", f"{WAIT}s")
    stage.claim("N20", "`leave` succeeds if other machines have room", code == 0, said)
    if code == 0:
        await stage.kill(node, reboot=True)
        node.wipe()


async def notices_in_a_merge(stage: Stage) -> None:
    """Two of the giver's nodes leave, then two of the taker's, and then both leaders. Each disk is destroyed as soon as `leave` allows."""
    nodes = await stage.found(6)
    await stage.await_nodes(6)
    accounts = await stage.accounts("", 24)
    async with stage.load(), stage.repeating(stage.api.audit, 1):
        for turn in range(6):
            await stage.split("")
            await sleep(2)  # a status may be a second old
            await stage.await_health()
            takers, givers = await stage.holders("0"), await stage.holders("1")
            leaving = (givers[:2], takers[:2], [givers[0], next(node for node in takers if node is not givers[0])])[turn % 3]
            others = [node for node in nodes if node not in leaving]
            async with stage.served("G7 N20", "shards serve while nodes leave", accounts, others, HANDOFF + 0.2):
                with stage.dragging():
                    await stage.order("POST", "/v1/shards/merge", {"prefix": "1"})
                    await sleep(0.02 * turn)
                    left = asyncio.gather(*(leave_and_destroy(stage, node) for node in leaving))
                    await sleep(0.5)
                await left
                await claim_reshaped(stage, "G11 N20", "merge", "1", others)
                await sleep(2)
            await stage.start(*(node for node in leaving if not node.process))


async def change_replicas(stage: Stage, count: int) -> None:
    async def all_have_them() -> bool:
        counts = {len(shard["replicas"]) for shard in (await stage.listing("shards")).values()}
        return counts == {count} and (await stage.api.ready(stage.door()))[0] == 200

    await stage.must("policy", "--replicas", count)
    stage.claim("N21", "every shard comes to have the new number of replicas", await within(WAIT, all_have_them), count)


async def three_replicas_to_five_and_back(stage: Stage) -> None:
    """With five, a whole zone is killed, and the way back is ordered while it is out. With three, one node is."""
    zones = await found_in_zones(stage, 6)
    await stage.split_to(2)
    accounts, callers = await stage.accounts("", 24), await stage.callers()
    async with stage.rush(callers), stage.repeating(lambda: claim_spread(stage, zones), 2):
        for turn, zone in enumerate(zones):
            others = [node for node in stage.nodes if node not in zone]
            async with stage.served("N21", "shards serve while their number of replicas changes", accounts, others, HANDOFF + 0.2):
                await change_replicas(stage, 5)
                await sleep(3)
                if turn:
                    await stage.kill(*zone)
                    await stage.must("policy", "--replicas", 3)
                    await sleep(3)
                    await stage.start(*zone)
                await change_replicas(stage, 3)
                await stage.kill(zone[0])
                await sleep(2)
                await stage.start(zone[0])
                await sleep(2)


async def fewer_replicas_as_a_zone_dies(stage: Stage) -> None:
    """The order comes before any leader can have missed the zone's two voters."""
    zones = await found_in_zones(stage, 6)
    await stage.split_to(2)
    accounts = await stage.accounts("", 24)
    for zone in zones:
        others = [node for node in stage.nodes if node not in zone]
        await change_replicas(stage, 5)
        async with stage.served("N19 N21", "every shard serves while one zone is out", accounts, others, HANDOFF + 0.2):
            await sleep(3)
            await stage.kill(*zone)
            await stage.must("policy", "--replicas", 3)
            await sleep(15)
        await stage.start(*zone)
        await stage.await_service()


SCENES = [notices_in_a_merge, three_replicas_to_five_and_back, fewer_replicas_as_a_zone_dies]
