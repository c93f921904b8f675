"""The nodes and the archive have file systems of their own, so a power cut loses every write that was not synced."""

from asyncio import sleep

from faults.volume import Volume
from recorder.opening import SUPPLY
from scenes.stage import Unstaged, within


async def found_on_volumes(stage, count):
    """Returns the callers, the archive's volume, and each node's."""
    archive, *disks = (Volume(stage.folder / "cluster" / name, 256) for name in ("archive", *(f"n{n}" for n in range(count))))
    nodes = await stage.found(count)
    archive.sync()  # the mode that lets the nodes' users in
    return await stage.callers(), archive, dict(zip(nodes, disks))


async def cut_power(stage, disks):
    await stage.kill(*disks, reboot=True)
    for disk in disks.values():
        await disk.lose_power()


async def claim_service(stage, promises, text):
    serves = await stage.await_service()
    stage.claim(promises, text, serves, serves or await stage.listing("findings", outage=True))


async def power_cuts_lose_unsynced_writes(stage):
    """Everything loses power at once, the archive too. Every other time the syncs are slow, so that many writes are under way."""
    callers, archive, disks = await found_on_volumes(stage, 4)
    async with stage.rush(callers):
        for turn in range(10):
            for node in disks if turn % 2 else ():
                node.flag("drag").touch()
            await sleep(stage.rng.uniform(0.2, 6))
            with stage.fault("power_cut", "all", stage.nodes):
                await cut_power(stage, disks)
                await archive.lose_power()
                for volume in (archive, *disks.values()):
                    volume.mount()
                for node in disks:
                    node.flag("drag").unlink(missing_ok=True)
                await stage.start(*disks)
            await claim_service(stage, "B1 G10", "every shard serves after a power cut")


async def upgrade_through_power_cuts(stage):
    """After each power cut some nodes have the other release, which must read what was left. The last cuts meet the order to finish."""
    if not stage.older:
        raise Unstaged("it needs --older")
    older, newer = str(stage.older), stage.binary
    stage.binary = older
    callers, _, disks = await found_on_volumes(stage, 4)
    stage.binary = newer
    before = (await stage.order("GET", "/v1/status"))["format"]
    async with stage.rush(callers):
        for turn, upgraded in enumerate((1, 4, 0, 2, 3, 0, 4, 4, 4, 4)):
            await sleep(stage.rng.uniform(1, 4))
            order = stage.launch("upgrade") if turn > 6 else None
            await sleep(stage.rng.uniform(0, 0.1))
            with stage.fault("power_cut", "all", stage.nodes):
                await cut_power(stage, disks)
                for index, node in enumerate(stage.rng.sample(stage.nodes, 4)):
                    disks[node].mount()
                    node.command[0] = newer if index < upgraded else older
                await stage.start(*disks)
            await claim_service(stage, "G10 G27", "every shard serves after a power cut, with any mixture of releases")
            if order:
                await stage.finish(order)
        await stage.must("upgrade", "--timeout", "30s")
        await sleep(3)
    aside = [str(path) for node in disks for path in node.data.glob("rejected-*")]
    after = (await stage.order("GET", "/v1/status"))["format"]
    stage.claim("G27", "the upgrade is finished, and no folder was set aside", after == before + 1 and not aside, [after, aside])


async def archive_loses_power(stage):
    """The nodes stay up, and for a while see the empty folder on which it is mounted. They are restarted to empty their caches."""
    callers, archive, _ = await found_on_volumes(stage, 3)
    async with stage.rush(callers):
        for turn in range(4):
            await sleep(stage.rng.uniform(3, 6))
            with stage.fault("lose_archive", "all", []):
                await archive.lose_power()
                stage.archive.chmod(0o777)
                await sleep(3 * turn)
                archive.mount()
    with stage.fault("kill", "all", stage.nodes):
        await stage.kill(*stage.nodes)
        await stage.start(*stage.nodes)


async def full_disks(stage):
    """First the archive is full, and then every node's disk."""
    callers, archive, disks = await found_on_volumes(stage, 3)
    await stage.must("currency", "IDLE", SUPPLY)

    async def most_have_stopped():
        return sum(node.process.poll() is not None for node in disks) >= 2

    async with stage.rush(callers):
        with stage.fault("full_archive", "all", []), archive.full():
            await sleep(8)
        with stage.fault("full_disks", "all", stage.nodes):
            first, second, third = disks.values()
            with first.full(), second.full(), third.full():
                load = stage.launch("load", 1_000_000, "IDLE", "--timeout", "5s")
                stopped = await within(30, most_have_stopped)
                await stage.finish(load, 0)
                codes = [await node.end() for node in disks]
                stage.claim("D23", "a failed write stops the node with an error", stopped and all(code is None or code > 0 for code in codes), codes)
                await stage.start(*disks)
                await sleep(2)
                for node in disks:
                    await node.end()
            await stage.start(*disks)
        await claim_service(stage, "B16 D23", "the nodes serve again once their disks have room")


async def volumes_mounted_late(stage):
    """After a power cut one node, two, and then all three start before their volumes. The cure is the guide's."""
    callers, _, disks = await found_on_volumes(stage, 3)
    async with stage.rush(callers):
        for count in (1, 2, 3):
            await sleep(3)
            late = stage.rng.sample(stage.nodes, count)
            with stage.fault("late_mount", "all", stage.nodes):
                await cut_power(stage, disks)
                for node in disks.keys() - late:
                    disks[node].mount()
                await stage.start(*disks)
                await sleep(12)
                for node in late:
                    disks[node].mount()
                await sleep(1)
                for node in late:
                    await node.end()
                    await stage.start(node)
            await claim_service(stage, "B17 D23", "every shard serves once the volumes are mounted")
            aside = [str(path) for node in disks for path in node.data.glob("rejected-*")]
            stage.claim("D23", "a late mount harms no volume", not aside, aside)


SCENES = [power_cuts_lose_unsynced_writes, upgrade_through_power_cuts, archive_loses_power, full_disks, volumes_mounted_late]
