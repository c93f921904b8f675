"""A backup is restored onto nine nodes in three zones, which meet faults while they load their shards. Callers do not wait for that."""

import asyncio
from asyncio import sleep
from collections.abc import Awaitable, Callable

from faults import network
from faults.node import Node
from scenes.restores import SHORT_LEASE, back_up, cluster_of
from scenes.stage import WAIT, Stage, Unstaged, within
from scenes.zones import claim_spread

IDLE, BALANCE = 100_000, 7


async def restore_through(stage: Stage, fault: Callable[[list[Node]], Awaitable[None]]) -> None:
    await stage.found(3, init=SHORT_LEASE)
    callers = await stage.callers()
    await stage.must("currency", "IDLE", IDLE * BALANCE * 10)
    await stage.must("load", IDLE, "IDLE", "--balance", BALANCE, "--timeout", "60s")
    async with stage.rush(callers):
        await sleep(4)
    for depth in range(3):
        await sleep(1)  # for the last handoff to be listed
        await asyncio.gather(*(stage.split(prefix) for prefix in await stage.listing("shards") if len(prefix) == depth))
    name, archive = (await back_up(stage))["name"], stage.archive
    with stage.fault("disaster", "all", stage.nodes):
        await stage.kill(*stage.nodes)
        nodes = stage.nodes = stage.make_nodes(9, place="successor", zones=3)
        stage.api, stage.archive, cluster = stage.api_for(nodes), nodes[0].archive, await cluster_of(stage, archive)
        await stage.must("init", *nodes[0].where, "--restore", name, "--from", archive, "--replace", cluster, "--judge-afresh", "--nodes", len(nodes))

        async def is_loading() -> bool:
            _, status = await stage.ask("GET", "/v1/status", at=nodes[0], headers={"Authorization": f"Bearer {stage.secret}"})
            is_shared = sum(node["replicas"] > 0 for node in status.get("nodes", ())) > 3
            return is_shared and any(finding["code"] == "restoring" for finding in status["findings"])

        async def serves() -> bool:
            return (await stage.ask("GET", "/v1/audit"))[0] == 200

        # No node can read the backup until the fault is about to begin, so that the fault cannot come too late.
        (backup := archive / "backups" / name).chmod(0)
        await stage.start(*nodes)
        if not await within(WAIT, is_loading):
            raise Unstaged("status never showed shards that wait to be loaded")
        await sleep(3)  # the guide leaves out the second in which a shard has fewer than three voters
        async with stage.load():
            backup.chmod(0o777)
            with stage.dragging():
                await sleep(stage.rng.uniform(0, 1))
                await fault(nodes)
            stage.claim("N34", "a restore ends through a fault while it loads", await within(WAIT, serves), await stage.listing("findings", outage=True))
    await claim_spread(stage, [nodes[zone::3] for zone in range(3)])
    holders = {name for shard in (await stage.listing("shards")).values() for name in shard["replicas"]}
    stage.claim("N34", "the ledger is shared among more nodes than one shard needs", len(holders) > 3, sorted(holders))
    for account in stage.rng.sample(range(1, IDLE + 1), 300):
        reply = await stage.order("GET", f"/v1/accounts/{account}")
        stage.claim("G22 N34", "an idle account is restored", (reply["balance"], reply["sequence"]) == (BALANCE, 1), reply)
    async with stage.rush(callers):
        await sleep(5)


async def kills_while_loading(stage: Stage) -> None:
    """Every node is killed in turn, the founder first, and then all lose power."""

    async def fault(nodes: list[Node]) -> None:
        for node in nodes:
            await stage.kill(node)
            await stage.start(node)
        await stage.kill(*nodes, reboot=True)
        await stage.start(*nodes)

    await restore_through(stage, fault)


async def founder_lost_while_loading(stage: Stage) -> None:
    """It comes back empty, while another zone is cut off."""

    async def fault(nodes: list[Node]) -> None:
        await stage.kill(nodes[0], reboot=True)
        nodes[0].wipe()
        with stage.cutting(network.between(nodes[1::3], nodes[0::3] + nodes[2::3])):
            await sleep(3)
            await stage.start(nodes[0])

    await restore_through(stage, fault)


SCENES = [kills_while_loading, founder_lost_while_loading]
