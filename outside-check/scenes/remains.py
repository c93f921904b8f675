"""The edges of the fault model, each once a known issue. Where the model shows a promise to be impossible, a scene asks for the most that is possible."""

from asyncio import sleep

from ids import new_key
from recorder.api import insist
from recorder.opening import WALLET
from scenes.holds import HOURS
from scenes.rollbacks import copy, roll_back, spending_again
from scenes.stage import Stage, Unstaged, until, within


async def restart_with_clocks(stage, nodes, error, off=0):
    await sleep(5)  # for the time to be trusted, and logged
    await stage.pay(*stage.world.wallets[:2], 1)
    await stage.kill(*nodes, reboot=True)
    await sleep(off)
    for node in nodes:
        node.set_clock(error)
    await stage.start(*nodes)
    await stage.await_service()


async def spend_unarchived(stage, payer, payee, door):
    transfer = new_key(stage.rng), payer, payee, WALLET
    await until("the payment was confirmed", lambda: insist(lambda: stage.api.transfer(*transfer, node=door.name), (201,)))
    return transfer


async def must_lose_no_more(stage: Stage, transfer: tuple) -> None:
    """Nothing that can be reached has a trace of that payment, so the shard must serve as if it had never been made.

    The books are not read, since they are another history's."""
    _, payer, payee, _ = transfer

    async def balances(*accounts: str) -> list:
        replies = [await insist(lambda: stage.ask("GET", f"/v1/accounts/{account}"), (200,)) for account in accounts]
        return [reply and reply["balance"] for reply in replies]

    async def pay(key: str, *contents: object) -> str | None:
        body, headers = dict(zip(("from", "to", "amount"), contents)), {"Idempotency-Key": key}
        reply = await insist(lambda: stage.api.call("disaster", "POST", "/v1/transfers", body, headers, node=stage.door()))
        return reply and reply.get("code", "paid")

    stage.is_closed = True
    seen = await balances(*stage.world.wallets)
    stage.claim("G24", "all that was paid before the copy is kept", set(seen) == {WALLET}, seen)
    seen = await balances(payer, payee)
    stage.claim("G5", "a payment is lost whole or not at all", seen in ([WALLET, WALLET], [0, 2 * WALLET]), seen)
    seen = [await pay(*transfer), await pay(*transfer), await pay(new_key(stage.rng), payer, payee, 1), *await balances(payer, payee)]
    stage.claim("G3", "its key then pays once", seen == ["paid", "paid", "insufficient_funds", 0, 2 * WALLET], seen)


async def old_folders_that_nothing_outdates(stage):
    """Bug 5. Every folder is put back from a copy, and the archive has been away since that was made."""
    nodes = await stage.found(3)
    payer, payee = await stage.accounts("", 2)
    await stage.await_archive()
    await copy(stage, nodes)
    await stage.await_service()
    with stage.without_archive():
        transfer = await spend_unarchived(stage, payer, payee, nodes[0])
        await roll_back(stage, nodes)
    await stage.start(*nodes)
    await must_lose_no_more(stage, transfer)


async def trusted_old_copy(stage):
    """Bug 17. `trust` is given on a false word, beside the node that missed the payment, while the other that has it is away."""
    restored, behind, away = nodes = await stage.found(3)
    payer, payee = await stage.accounts("", 2)
    await stage.await_archive()
    with stage.with_log_marks_only():
        await stage.kill(behind)
        await stage.accounts("", 1)  # so that the others have begun to commit without it, and without marks
        with stage.pausing(restored):
            restored.back_up()
        transfer = await spend_unarchived(stage, payer, payee, away)
        await stage.kill(*nodes, reboot=True)
    restored.roll_back()
    await stage.start(restored, behind)
    async with spending_again(stage, "B17 B18", "without the operator's word, one old folder undoes no payment", payer, payee):
        await sleep(3)
    if (await stage.trust(away))[0]:
        raise Unstaged("`trust` was refused")
    await must_lose_no_more(stage, transfer)


async def trust_beside_a_copy_from_before_the_crew(stage: Stage) -> None:
    """Bug 2161. The same false word, but the archive names a crew of a term that the copy has not seen. So nothing may be lost."""
    nodes = await stage.found(3)
    payer, payee = await stage.accounts("", 2)
    await stage.await_archive()
    behind, restored, away = await stage.holders("")
    with stage.with_log_marks_only():
        with stage.pausing(restored):
            restored.back_up()
        await stage.kill(behind)
        await stage.accounts("", 1)
        await spend_unarchived(stage, payer, payee, away)
        if not stage.has_served_in_a_crew(restored):
            raise Unstaged("no crew was recorded")
        await stage.kill(*nodes, reboot=True)
    restored.roll_back()
    await stage.start(restored, behind)
    async with spending_again(stage, "B1 B17 B18", "`trust` passes over a copy that the archive shows to be old", payer, payee):
        for _ in range(2):
            await sleep(5)
            await stage.trust(away)
        await sleep(5)
    await stage.start(away)
    if await stage.has_stopped(away, 5):
        await stage.take_back(away)


async def clocks_behind_by_less_than_the_outage(stage):
    """Bug 33. Only the store's clock is right, and nothing tells that from a store which is ahead."""
    nodes = await stage.found(3)

    async def probe() -> None:
        payer, payee = stage.rng.sample(stage.world.wallets, 2)
        status, reply = await stage.api.read(payer, patience=2)
        stage.claim("G10", "a shard is read after a power cut, whatever its clocks say", status == 200, [status, reply])
        status, reply = await stage.api.transfer(new_key(stage.rng), payer, payee, 1, "committed", patience=7)
        is_waiting = status == 503 and reply.get("code") != "id_in_future"
        stage.claim("N18", "clocks that are behind neither date a transfer nor call its key early", is_waiting, [status, reply])

    with stage.fault("all_clocks_behind", "one", [], by=-15):
        await restart_with_clocks(stage, nodes, -15, off=20)
        async with stage.repeating(probe, 10):
            await sleep(3)
        stage.claim("N18", "status reports the tie", "clocks_tied" in await stage.listing("findings"), None)
        for node in nodes:
            node.set_clock(0)
    async with stage.served("G10", "a shard serves as soon as its clocks are set", stage.world.wallets, nodes, 2):
        await sleep(3)
    stage.is_closed = True


async def one_of_two_clocks_ahead(stage):
    """Bug 54. The third node is down, so the right clock has no majority. The judge finds the dates and the hold that are late."""
    nodes = await stage.found(3)
    await sleep(5)
    with stage.fault("die", "one", nodes[2:]):
        await stage.kill(*nodes)
        with stage.fault("wrong_clock", "one", [], skewed=[nodes[0].name], by=HOURS, minority=True, tied=True):
            nodes[0].set_clock(HOURS)
            await stage.start(*nodes[:2])
            async with stage.load(nodes[:2]), stage.repeating(stage.api_for(nodes[:2]).health, 2):
                await sleep(5)
                await stage.api.hold(new_key(stage.rng), stage.world.wallets[-1], 1, 2, node=nodes[1].name)
            nodes[0].set_clock(0)


async def holds_while_half_the_nodes_are_down(stage):
    """Bug 55. The hold falls due in a power cut, and only its shard's nodes come back."""
    nodes = await stage.found(6, first=3)
    await stage.start(*nodes[3:])
    await stage.await_nodes(6)
    await sleep(5)
    [rider], key = await stage.accounts("", 1), new_key(stage.rng)
    await insist(lambda: stage.api.hold(key, rider, WALLET, 15))
    holders = await stage.holders("")
    await stage.kill(*nodes, reboot=True)
    await sleep(16)
    await stage.start(*holders)
    await stage.await_service(holders)

    async def has_expired():
        return (await stage.ask("GET", f"/v1/accounts/{rider}"))[1].get("available") == WALLET

    stage.claim("G25", "a hold that is due expires soon after its shard has a leader", await within(7, has_expired), key)
    stage.is_closed = True


async def old_copy_and_an_absent_node(stage):
    """Bug 58. After a power cut one replica's node has a folder from before it held the shard, and an idle node stays off."""
    nodes = await stage.found(7, first=3)
    await stage.start(*nodes[3:6])
    await stage.await_nodes(6)
    await copy(stage, nodes[3:4])
    await stage.split_apart()
    await stage.start(nodes[6])
    await stage.await_nodes(7)
    accounts = await stage.accounts("1", 2)
    await stage.await_holders("1", nodes[3:6])
    await stage.kill(*nodes, reboot=True)
    nodes[3].roll_back()
    await stage.start(*nodes[:6])
    await sleep(5)
    async with stage.served("G10", "a shard serves once its last replica is up", accounts, nodes[:3], 2, rate=2):
        await sleep(3)


async def keys_of_the_next_hour(stage):
    """Bug 71. The clocks are behind the logs after a power cut."""
    nodes = await stage.found(3)
    with stage.fault("all_clocks_behind", "one", [], by=-HOURS):
        await restart_with_clocks(stage, nodes, -HOURS)
        for _ in range(10):
            status, reply = await stage.api.transfer(new_key(stage.rng, age=-HOURS), *stage.rng.sample(stage.world.wallets, 2), 1)
            stage.claim("D16", "a new key of the next hour is refused", status != 201, reply)
    stage.is_closed = True


async def clock_that_slips_back(stage):
    """It aims at bug 77. One clock at a time is under a second behind, while a node is paused or restarted. The judge compares each date with its request."""
    nodes = await stage.found(3)
    await stage.split_to(2)
    await sleep(3)
    async with stage.load(), stage.load(), stage.repeating(stage.api.health, 2):
        for _ in range(20):
            slipping, other = stage.rng.choice(nodes), stage.rng.choice(nodes)
            with stage.fault("slip", "one", []):
                slipping.set_clock(-stage.rng.uniform(0.3, 0.95))
                if stage.rng.random() < 0.7:
                    with stage.pausing(other):
                        await sleep(stage.rng.uniform(0.2, 2))
                else:
                    await stage.kill(other)
                    await stage.start(other)
                await sleep(1)
                slipping.set_clock(0)
            await sleep(0.5)


SCENES = [old_folders_that_nothing_outdates, trusted_old_copy, clocks_behind_by_less_than_the_outage, one_of_two_clocks_ahead]
SCENES += [holds_while_half_the_nodes_are_down, old_copy_and_an_absent_node, keys_of_the_next_hour, clock_that_slips_back]
SCENES += [trust_beside_a_copy_from_before_the_crew]
