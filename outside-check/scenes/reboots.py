"""A node reboots under load. The other two then lose their disks in turn, so that its state is what is copied and read."""

from asyncio import sleep
from collections.abc import Awaitable, Callable

from faults.node import Node
from faults.volume import Volume
from scenes.probes import claim_ready
from scenes.rules import commuting
from scenes.salvages import logged
from scenes.stage import Stage, Unstaged, within


async def hand_everything_to(stage: Stage, heir: Node) -> int:
    """One node lags when the other loses its disk, so only the heir can win an election. Returns how many shards it then led."""
    lagging, wiped = stage.rng.sample([node for node in stage.nodes if node is not heir], 2)
    await stage.kill(lagging)
    await sleep(2)
    await stage.kill(wiped, reboot=True)
    await stage.wipe_and_restart(wiped, lagging)

    async def leads() -> int:
        return sum(shard["leader"] == heir.name for shard in (await stage.listing("shards", at=heir)).values())

    led = await within(5, leads) or 0
    await claim_ready(stage, wiped)
    await stage.kill(lagging, reboot=True)
    lagging.wipe()
    await stage.start(lagging)
    await claim_ready(stage, lagging)
    return led


async def reboot_each(stage: Stage, reboot: Callable[[Node], Awaitable[None]]) -> None:
    nodes, led = await stage.found(3), 0
    await stage.must("currency", "IDLE", 10**9, "--timeout", "30s")
    await stage.must("load", 5000, "IDLE", "--balance", 7, "--timeout", "30s")
    await stage.split_to(2)
    async with commuting(stage):
        for node in nodes:
            await sleep(4)
            await claim_ready(stage, node)
            await reboot(node)
            await stage.start(node)
            await claim_ready(stage, node, "G11 N5 N50")
            led += await hand_everything_to(stage, node)
    print(logged(nodes, "head_start"), "head starts; the rebooted nodes led", led, "shards", flush=True)
    stage.claim("N50", "a folder of this history never leads to another state than the leader's", not logged(nodes, "head_start_differs"), led)
    if not led:
        raise Unstaged("no rebooted node came to lead")


async def reboots_on_sound_disks(stage: Stage) -> None:
    """Each loses what it had not synced."""
    disks = {f"n{n}": Volume(stage.folder / f"cluster/n{n}", 256) for n in range(3)}

    async def reboot(node: Node) -> None:
        await stage.kill(node, reboot=True)
        await disks[node.name].lose_power()
        await sleep(2)
        disks[node.name].mount()

    await reboot_each(stage, reboot)
    stage.claim("N50", "a rebooted node catches up from its own disk", count := logged(stage.nodes, "head_start"), count)


async def reboots_while_catching_up(stage: Stage) -> None:
    """On slow syncs, it is killed or rebooted four times more, and one of the others is paused meanwhile."""

    async def reboot(node: Node) -> None:
        await stage.kill(node, reboot=True)
        node.flag("drag").touch()
        for turn in range(4):
            await stage.start(node)
            await sleep(stage.rng.uniform(0.2, 1.5))
            with stage.pausing(stage.rng.choice([other for other in stage.nodes if other is not node])):
                await sleep(stage.rng.choice((0.05, 0.8)))
            await stage.kill(node, reboot=bool(turn % 2))
        node.flag("drag").unlink()

    await reboot_each(stage, reboot)


async def reboots_on_old_disks(stage: Stage) -> None:
    ages = [0, 0.2, 4]

    async def reboot(node: Node) -> None:
        with stage.pausing(node):
            await sleep(0.05)
            node.back_up()
        await sleep(ages.pop())
        await stage.kill(node, reboot=True)
        node.roll_back()

    await reboot_each(stage, reboot)


async def reboots_on_damaged_disks(stage: Stage) -> None:
    async def reboot(node: Node) -> None:
        await stage.kill(node, reboot=True)
        print("damaged", node.corrupt(stage.rng), flush=True)

    await reboot_each(stage, reboot)


SCENES = [reboots_on_sound_disks, reboots_while_catching_up, reboots_on_old_disks, reboots_on_damaged_disks]
