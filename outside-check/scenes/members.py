"""Nodes that come back as somebody else, and shards with other numbers of replicas than three."""

import shutil
from asyncio import sleep

from faults import network
from ids import new_key
from scenes.stage import until


def set_flag(node, flag, value):
    node.command[node.command.index(flag) + 1] = value


async def removed_nodes_return(stage):
    """Two nodes of a shard die in turn, and are replaced and removed. Then both start on their folders, at first cut off from the rest."""
    nodes = await stage.found(5)
    async with stage.rush(await stage.callers()):
        await sleep(3)
        removed = stage.rng.sample(nodes, 2)
        with stage.fault("remove", "all", removed):
            for node in removed:
                await stage.kill(node)
                await stage.await_empty(node)
                await stage.order("DELETE", f"/v1/nodes/{node.name}")
            with stage.cutting(network.between(removed, [node for node in nodes if node not in removed])):
                await stage.start(*removed)
                await sleep(6)
        await sleep(10)


async def clone_beside_its_original(stage):
    """Against the guide, a machine is added from another's image. Each twin is then cut off with one of the others, and callers use all four."""
    *others, original = nodes = await stage.found(3)
    [twin] = stage.make_nodes(1, join=nodes)
    callers = await stage.callers()
    with stage.fault("clone", "all", nodes):
        async with stage.rush(callers, stage.api_for([*nodes, twin])):
            await sleep(3)
            with stage.pausing(original):
                await sleep(0.05)
                shutil.copytree(original.data, twin.data)
            await stage.start(twin)
            for turn in range(4):
                await sleep(stage.rng.uniform(0, 3))
                first, second = stage.rng.sample(others, 2)
                with stage.cutting(network.between([twin, first], [original, second])):
                    if turn % 2:
                        await stage.kill(original)
                        await stage.start(original)
                    await sleep(3)
        await twin.end()
        await stage.kill(original)  # status may call it dead, and says to start it again
        await stage.start(original)


async def folders_change_places(stage):
    """Against the guide, two nodes of three start on each other's folders, until that is put right."""
    first, second, _ = nodes = await stage.found(3)
    async with stage.rush(await stage.callers()):
        with stage.fault("exchange", "all", nodes):
            for _ in range(2):
                await sleep(6)
                for node in (first, second):
                    await node.end()
                first.data.rename(first.copy)
                second.data.rename(first.data)
                first.copy.rename(second.data)
                await stage.start(first, second)
        await sleep(5)


async def name_used_twice(stage):
    """A dead node's successor has its name and another address. Orders by that name must not cost the live one's replicas."""
    nodes = await stage.found(3)
    [successor], dead = stage.make_nodes(1, join=nodes), nodes[2]
    set_flag(successor, "--name", dead.name)
    set_flag(successor, "--machine", "another")

    async def listed():
        return {node["address"]: node for node in (await stage.order("GET", "/v1/nodes"))["nodes"]}

    async def has_taken_over():
        seen = await listed()
        return seen.get(successor.addr, {}).get("replicas") and not seen.get(dead.addr, {}).get("replicas")

    async with stage.load(nodes[:2]):
        await stage.kill(dead)
        stage.nodes = [*nodes[:2], successor]
        stage.api = stage.api_for(stage.nodes)
        await stage.start(successor)
        await until("the successor had the replicas", has_taken_over)
        answers = [await stage.ask("DELETE", f"/v1/nodes/{name}") for name in (dead.name, dead.name, dead.addr)]
        await sleep(2)
        seen = await listed()
        stage.claim("D20 D21", "the dead namesake can be removed, and the live one stays", dead.addr not in seen and await has_taken_over(), [answers, seen])


async def with_replicas(stage, replicas, count):
    nodes = await stage.found(count, init=["--replicas", replicas])
    await stage.await_nodes(count)
    await stage.await_health()
    if replicas % 2 == 0:
        holders = await stage.holders("")
        with stage.cutting(network.between(holders[: replicas // 2], [node for node in nodes if node not in holders[: replicas // 2]])):
            for node in (holders[0], holders[-1]):
                answer = await stage.api.transfer(new_key(stage.rng), *stage.rng.sample(stage.world.wallets, 2), 1, node=node.name, patience=7)
                stage.claim("B7 G9", "half of a shard's replicas are no majority", answer[0] != 201, answer)
    async with stage.rush(await stage.callers()):
        for turn in range(12):
            some = stage.rng.sample(nodes, count if turn % 4 == 3 else stage.rng.randint(1, count // 2))
            await sleep(stage.rng.uniform(0.5, 3))
            if turn % 4 == 0:
                with stage.cutting(network.between(some, [node for node in nodes if node not in some])):
                    await sleep(2)
            elif turn % 4 == 1:
                with stage.pausing(*some):
                    await sleep(2)
            else:
                with stage.fault("kill", "all", some):
                    await stage.kill(*some, reboot=turn % 4 == 3)
                    await stage.start(*some)


async def one_replica(stage):
    await with_replicas(stage, 1, 3)


async def two_replicas(stage):
    await with_replicas(stage, 2, 4)


async def four_replicas(stage):
    await with_replicas(stage, 4, 5)


SCENES = [removed_nodes_return, clone_beside_its_original, folders_change_places, name_used_twice, one_replica, two_replicas, four_replicas]
