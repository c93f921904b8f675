"""Old copies of nodes that held nothing, beside a member that was long away. No replica is harmed, so no shard may come back to life."""

import asyncio
from asyncio import sleep

from ids import new_key
from recorder.opening import WALLET

OLD_OWNER = "B1 B4 B9 B17 G4 G6"


async def leave_a_member_behind(stage, copied):
    """Shard 1 is born on the last three of six nodes, after `copied` of them had their folders copied. The first then dies."""
    nodes = await stage.found(6, first=3, fence_apart=True)  # so that no lack of a lease hides a revival
    away, old = nodes[3], nodes[4 : 4 + copied]
    await stage.start(*nodes[3:])
    await stage.await_nodes(6)
    await sleep(1)
    for node in old:
        await stage.kill(node)
        node.back_up()
        await node.start()
    await stage.split_apart()
    accounts = await stage.accounts("11", 3)
    async with stage.load():
        await sleep(2)
    await stage.await_archive()
    await stage.kill(away)
    return away, old, accounts


async def put_back(stage, old):
    """One at a time, and each while it holds nothing."""
    for node in old:
        await stage.await_empty(node)
        await stage.kill(node, reboot=True)
        node.roll_back()
        await node.start()
        await sleep(3)


async def spend_again(stage, nodes, accounts, seconds):
    """Every replica of the true shard is out of reach, so any answer about these accounts is a false shard's."""
    payer, _, thief = accounts

    async def attempt():
        node = stage.rng.choice(nodes).name
        answers = await asyncio.gather(stage.api.transfer(key, payer, thief, WALLET, "committed", node=node), stage.api.read(payer, node=node))
        stage.claim(OLD_OWNER, "a shard that has retired answers nothing", all(status not in (200, 201, 404, 422) for status, _ in answers), answers)

    key = new_key(stage.rng)
    async with stage.repeating(attempt, 20):
        await sleep(seconds)


async def merged_away(stage, pays=True):
    """The archive answers throughout, and the member has kept its witness."""
    away, old, accounts = await leave_a_member_behind(stage, copied=2)
    await stage.merge("1")
    if pays:
        await stage.pay(*accounts[:2], WALLET)
        await stage.await_archive()
    await put_back(stage, old)
    await stage.await_holders("", stage.nodes[:3])
    with stage.pausing(*stage.nodes[:3]):
        await stage.kill(*old)
        if not pays:
            away.lose_witness()
        await away.start()
        spending = asyncio.create_task(spend_again(stage, [away], accounts, 8 if pays else 16))
        await sleep(0.5)
        await stage.start(*old)
        await spending
    async with stage.load():
        await sleep(5)
        await stage.kill(leader := (await stage.holders(""))[0])
        await leader.start()
        await sleep(2)


async def merged_away_quietly(stage):
    """Nobody pays after the merge, so the archive has nothing to hold against the old shard."""
    await merged_away(stage, pays=False)


async def merged_away_and_trusted(stage):
    """One old copy is enough if the operator runs `trust`, since that node held no shard to leave out."""
    away, old, accounts = await leave_a_member_behind(stage, copied=1)
    await stage.merge("1")
    await stage.pay(*accounts[:2], WALLET)
    await put_back(stage, old)
    await stage.await_holders("", stage.nodes[:3])
    await stage.kill(*stage.nodes, reboot=True)
    with stage.without_archive():
        await stage.start(away, *old)
        await sleep(4)
        await stage.trust(absent := stage.nodes[5], "1")
        await spend_again(stage, [away], accounts, 6)
    await stage.start(*stage.nodes[:3], absent)
    if await stage.has_stopped(absent, 10):
        await stage.take_back(absent)


async def moved_away(stage):
    """The shard moves and splits. After a power cut its old nodes are up first, and are told to split it past the true epoch."""
    away, old, accounts = await leave_a_member_behind(stage, copied=2)
    async with stage.load():
        for node in old:
            await stage.order("POST", f"/v1/nodes/{node.name}/drain")
        await stage.await_holders("1", stage.nodes[:3])
        await stage.split("1")
    await stage.pay(*accounts[:2], WALLET)
    await put_back(stage, old)
    await stage.await_holders("11", stage.nodes[:3])
    for node in old:
        await stage.order("DELETE", f"/v1/nodes/{node.name}/drain")
    await stage.kill(*stage.nodes, reboot=True)
    with stage.without_archive():
        await stage.start(away, *old)
        await spend_again(stage, [away, *old], accounts, 6)
        for prefix in ("1", "11"):
            await stage.ask("POST", "/v1/shards/split", {"prefix": prefix})
            await sleep(2)
    await stage.start(*stage.nodes[:3])
    await sleep(10)


SCENES = [merged_away, merged_away_quietly, merged_away_and_trusted, moved_away]
