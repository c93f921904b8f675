"""Every replica of a shard starts on an old copy. It must answer nothing, and the guide's cure must bring the latest folders back."""

import asyncio
import shutil
from asyncio import sleep
from pathlib import Path

from ids import new_key
from recorder.opening import WALLET
from scenes.stage import until, within


def stored(stage):
    """What the archive holds, but for the files with which nodes try it."""
    return {str(path) for path in stage.archive.rglob("*") if path.is_file() and "probes" not in path.parts}


async def copy(stage, nodes):
    await stage.kill(*nodes)
    for node in nodes:
        node.back_up()
    await stage.start(*nodes)


async def spend(stage, payer, payee):
    """Two files later, no copy can have had the last one under way."""
    for amount in (WALLET - 1, 1):
        await stage.pay(payer, payee, amount)
        await stage.await_archive()


async def roll_back(stage, nodes):
    await stage.kill(*nodes, reboot=True)
    for node in nodes:
        node.data.rename(node.data.with_suffix(".latest"))
        node.copy.rename(node.data)


def spending_again(stage, promises, text, payer, thief):
    """These go into the record apart from the payments, since a breach is told here and the true ledger never saw them."""

    async def attempt():
        body, headers = {"from": payer, "to": thief, "amount": WALLET}, {"Idempotency-Key": new_key(stage.rng)}
        paying = stage.api.call("disaster", "POST", "/v1/transfers", body, headers)
        answers = await asyncio.gather(paying, stage.api.call("disaster", "GET", f"/v1/accounts/{payer}"))
        stage.claim(promises, text, all(status in (0, 503) for status, _ in answers), answers)

    return stage.repeating(attempt, 30)


async def cure(stage, nodes, before):
    """As docs/guides/recover.md says, which asks for no reboot."""

    async def is_named():
        return "shard_outdated" in await stage.listing("findings", outage=True)

    stage.claim("D24", "status names an outdated shard", await within(20, is_named), await stage.listing("findings", outage=True))
    added = sorted(stored(stage) - before)
    stage.claim("G24", "an outdated shard adds nothing to the archive", not added, added)
    await asyncio.gather(*(node.terminate() for node in nodes))
    for node in nodes:
        shutil.rmtree(node.data)
        node.data.with_suffix(".latest").rename(node.data)
    await stage.start(*nodes)
    await sleep(3)
    aside = [str(path) for node in nodes for path in node.data.glob("rejected-*")]
    stage.claim("D23", "the latest folders are taken back", not aside, aside)


async def rolled_back(stage):
    """A backup is asked for meanwhile, and a fourth node stays up with the routes that it has heard."""
    nodes = (await stage.found(4, first=3))[:3]
    payer, payee, thief = await stage.accounts("", 3)
    await stage.start(stage.nodes[3])
    await copy(stage, nodes)
    async with stage.load():
        await sleep(3)
    await spend(stage, payer, payee)
    await stage.await_holders("", nodes)
    await roll_back(stage, nodes)
    before = stored(stage)
    async with spending_again(stage, "B17 G24", "an outdated shard answers nothing", payer, thief):
        await stage.start(*nodes)
        code, said = await stage.finish(stage.launch("backup"), 8)
    stage.claim("G24", "an outdated shard is not backed up", code, said)
    await cure(stage, nodes, before)


async def rolled_back_without_archive(stage):
    """The fence stays in reach, so that no lack of a lease hides a shard that would serve."""
    nodes = await stage.found(3, fence_apart=True)
    payer, payee, thief = await stage.accounts("", 3)
    await copy(stage, nodes)
    await spend(stage, payer, payee)
    await roll_back(stage, nodes)
    before = stored(stage)
    with stage.without_archive():
        async with spending_again(stage, "B17 B18", "an outdated shard answers nothing while its archive is away", payer, thief):
            await stage.start(*nodes)
            await sleep(8)
    await cure(stage, nodes, before)


async def rolled_back_unevenly(stage):
    """The copies are of different ages, and the disks slow, so the newest needs over a second to bring another up to date."""
    nodes = await stage.found(3)
    payer, payee, thief = await stage.accounts("", 3)
    await copy(stage, nodes[1:])
    await stage.must("currency", "IDLE", 10**12, "--timeout", "30s")
    await stage.must("load", 4_000_000, "IDLE", "--timeout", "100s")
    await stage.await_health()
    await copy(stage, nodes[:1])
    await spend(stage, payer, payee)
    await roll_back(stage, nodes)
    before = stored(stage)
    for node in nodes[1:]:
        node.flag("drag").touch()

    async def is_named():
        return "shard_outdated" in await stage.listing("findings", outage=True)

    async with spending_again(stage, "B17 G24", "an outdated shard answers nothing", payer, thief):
        await stage.start(*nodes)
        await within(40, is_named)
    for node in nodes[1:]:
        node.flag("drag").unlink()
    await cure(stage, nodes, before)


async def rolled_back_to_an_uncommitted_entry(stage):
    """One copy is of a leader that had just been elected, and holds what it proposed in vain. One more file follows the copies."""
    nodes = await stage.found(3)
    payer, payee, thief = await stage.accounts("", 3)
    await stage.await_archive()
    first, *_ = await stage.holders("")

    async def elected():
        for _ in range(1000):
            for node in nodes:
                if Path(node.log).read_text().count("this node leads") > elections[node]:
                    return node
            await sleep(0.001)

    elections = {node: Path(node.log).read_text().count("this node leads") for node in nodes}
    for node in nodes:
        node.flag("drag").touch()
    await stage.pay(thief, payee, 1)
    # With the archive, `first` would be recorded as out, and could not serve beside one follower afterwards.
    with stage.without_archive():
        await stage.kill(first)
        starting = asyncio.create_task(stage.start(first))
        leader = await until("a new leader was elected", elected)
        followers = [node for node in nodes if node is not leader]
        for node in followers:
            node.pause()
        starting.cancel()
        await sleep(0.2)
        await stage.kill(*nodes)
    for node in nodes:
        node.flag("drag").unlink(missing_ok=True)
        node.back_up()
    with stage.with_log_marks_only():
        await stage.start(*followers)
        await stage.pay(payer, payee, WALLET)
    await stage.start(leader)
    await stage.await_archive()
    await roll_back(stage, nodes)
    stage.delete_log_marks()
    before = stored(stage)
    async with spending_again(stage, "B17 G24", "an outdated shard answers nothing", payer, thief):
        await stage.start(leader, followers[0])
        await sleep(1)
        await stage.start(followers[1])
        await sleep(6)
    await cure(stage, nodes, before)


SCENES = [rolled_back, rolled_back_without_archive, rolled_back_unevenly, rolled_back_to_an_uncommitted_entry]
