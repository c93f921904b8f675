"""A scaling group that goes by /readyz alone, a load balancer that goes by /servez, and what status says of cuts."""

import time
from asyncio import sleep

from faults import network
from faults.node import Node
from scenes.stage import Stage, within

READY_TIMEOUT = 40  # seconds: 10 for a node to count as dead, and the rest to copy small shards between handoffs


async def claim_ready(stage: Stage, node: Node, promises: str = "G11 N5") -> None:
    deadline = time.time() + READY_TIMEOUT
    while (seen := await stage.api.ready(node.name))[0] != 200 and time.time() < deadline:
        await sleep(0.01)
    stage.claim(promises, "no shard is lost when each machine goes as soon as the last one's successor is ready", seen[0] == 200, [node.name, seen])


async def machines_replaced_by_readyz(stage: Stage) -> None:
    """Each machine is destroyed in turn. Its successor has a new address, and every other one is started before that."""
    old = await stage.found(4)
    new = stage.make_nodes(4, place="newcomers", archive=str(stage.archive))
    for node in new:
        node.command += ["--join", ",".join(other.addr for other in old)]
    await stage.split_to(2)
    callers = await stage.callers()
    stage.nodes, stage.api = old + new, stage.api_for(old + new)
    async with stage.rush(callers, rate=80):
        await claim_ready(stage, old[0])
        for turn, (doomed, successor) in enumerate(zip(old, new)):
            if turn % 2:
                await stage.start(successor)
            await stage.kill(doomed, reboot=True)
            doomed.wipe()
            if not successor.process:
                await stage.start(successor)
            await claim_ready(stage, successor)
    stage.nodes, stage.api = new, stage.api_for(new)


async def disks_replaced_by_readyz(stage: Stage) -> None:
    """Machines are wiped or rebooted in turn, and any node is asked. Slow syncs make each copy last."""
    nodes = await stage.found(5)
    await stage.split_to(2)
    async with stage.rush(await stage.callers()):
        await claim_ready(stage, nodes[0])
        for turn, node in enumerate(nodes * 3):
            await stage.kill(node, reboot=True)
            if turn % 3:
                node.wipe()
            node.flag("drag").touch()
            await stage.start(node)
            await claim_ready(stage, stage.rng.choice(nodes))
            node.flag("drag").unlink()


async def probes_beside_a_missing_voter(stage: Stage) -> None:
    """A follower of one shard is paused, cut off and killed. The other shard's nodes have no replica in common with it."""
    well, (*_, missing) = await stage.found_two_shards_apart()
    others = [node for node in stage.nodes if node is not missing]

    async def probe() -> None:
        answer = await stage.api.ready(name := stage.rng.choice(others).name)
        stage.claim("N5", "no node is ready while a voter is missing", answer[0] == 503, [name, answer])
        answer = await stage.api.serves(name)
        stage.claim("N6", "a node that reaches a shard says that it serves", answer[0] == 200, [name, answer])

    async def probe_for_a_while() -> None:
        async with stage.repeating(probe, 20):
            await sleep(2)

    async with stage.load(others):
        for fault in (stage.pausing(missing), stage.cutting(network.between([missing], others))):
            await stage.order("GET", "/readyz", at=well[0])
            with fault:
                await probe_for_a_while()
        await stage.order("GET", "/readyz", at=well[0])
        await stage.kill(missing)
        await probe_for_a_while()


async def status_of_parted_shards(stage: Stage) -> None:
    """The nodes of two shards lose each other, and a seventh still reaches them all."""
    near, far = await stage.found_two_shards_apart()
    [viewer] = stage.make_nodes(1, place="viewer", join=stage.nodes, archive=str(stage.archive))
    stage.nodes = [*stage.nodes, viewer]
    stage.api = stage.api_for(stage.nodes)
    await stage.start(viewer)
    await stage.await_nodes(7)

    async def is_named() -> bool:
        return "shards_parted" in await stage.listing("findings", at=viewer)

    async with stage.load():
        with stage.cutting(network.between(near, far)):
            stage.claim("N15", "status names shards that are parted", await within(15, is_named), await stage.listing("findings", at=viewer))
            listed = await stage.listing("nodes", at=viewer)
            stage.claim("N15", "no node that answers is called dead", listed and all(node["state"] != "dead" for node in listed.values()), listed)


SCENES = [machines_replaced_by_readyz, disks_replaced_by_readyz, probes_beside_a_missing_voter, status_of_parted_shards]
