"""Holds under a minority of wrong clocks, and under pauses. The judge counts each hold's life from when it was asked for."""

import time
from asyncio import sleep
from contextlib import asynccontextmanager

from ids import new_key
from recorder.api import each, insist
from recorder.opening import WALLET

HOURS = 3600
SHORT = 3  # seconds for which a rider's hold lasts


@asynccontextmanager
async def riding(stage, prefix="", rate=20, nodes=None):
    """Some riders hold for two hours. Others hold briefly, try to spend what is held, and capture just before it would expire."""
    api = stage.api_for(nodes) if nodes else stage.api
    riders, [shop] = await stage.accounts(prefix, 3 * rate), await stage.accounts(prefix, 1)
    lasting = {rider: new_key(stage.rng) for rider in riders}
    await each(riders, lambda rider: insist(lambda: api.hold(lasting[rider], rider, WALLET // 2, 2 * HOURS)))

    async def ride():
        key, rider, asked = new_key(stage.rng), stage.rng.choice(riders), time.time()
        if (await api.hold(key, rider, stage.rng.randint(1, 9999), SHORT))[0] == 201:
            await sleep(asked + SHORT - 0.4 - time.time())
            await api.read(rider)
            await api.transfer(new_key(stage.rng), rider, shop, 1, terms={"hold": key})
            await api.transfer(new_key(stage.rng), rider, shop, WALLET // 2 + 1)

    async with stage.repeating(ride, rate):
        yield
    for rider, key in lasting.items():
        capture = new_key(stage.rng)
        await insist(lambda: api.transfer(capture, rider, shop, 1, terms={"hold": key}))


@asynccontextmanager
async def skewing(stage, nodes, seconds):
    """Status is asked meanwhile, since it must find the wrong clocks."""
    with stage.fault("wrong_clock", "one", [], skewed=[node.name for node in nodes], by=seconds, minority=True):
        for node in nodes:
            node.set_clock(seconds)
        async with stage.repeating(stage.api.health, 2):
            yield
        for node in nodes:
            node.set_clock(0)


async def one_machines_clock(stage):
    """Three machines run eight nodes each, and the clock of one steps three hours ahead, and then as far behind."""
    nodes = await stage.found(24, machines=3)
    await stage.await_nodes(24)
    await stage.split_to(4)
    async with riding(stage):
        await sleep(5)
        for seconds in (3 * HOURS, -3 * HOURS):
            async with skewing(stage, nodes[16:], seconds):
                await sleep(15)
            await sleep(5)


async def one_clock_at_restarts(stage):
    """The node restarts with a clock that is a day ahead; and then with one a day behind, while another node is down."""
    nodes = await stage.found(3)
    await stage.split_to(3)
    async with riding(stage):
        async with skewing(stage, nodes[:1], 24 * HOURS):
            for _ in range(6):
                await stage.kill(nodes[0])
                await sleep(0.5)
                await stage.start(nodes[0])
                await sleep(2.5)
        async with skewing(stage, nodes[:1], -24 * HOURS):
            await sleep(2)
            with stage.fault("die", "all", nodes[2:]):
                await stage.kill(nodes[2])
                for _ in range(4):
                    await stage.kill(nodes[0])
                    await stage.start(nodes[0])
                    await sleep(3)
                await stage.start(nodes[2])
        await sleep(SHORT)


async def pauses_under_holds(stage):
    """Every clock is right. Leaders among 18 nodes are paused for 6 s, and are handed their shards again as they wake."""
    await stage.found(18)
    await stage.await_nodes(18)
    await stage.split_to(4)
    async with stage.load(), riding(stage, "11", rate=50):
        for prefix in ("1111", "1110", "1101", "1100") * 2:
            with stage.pausing((await stage.holders(prefix))[0]):
                await sleep(6)
            await sleep(2)


async def pause_of_a_whole_host(stage):
    """All three nodes are paused with packets waiting for the leader, which wakes first."""
    nodes = await stage.found(3)
    for _ in range(3):
        leader, *followers = await stage.holders("")
        async with riding(stage, rate=30, nodes=[leader]):
            with stage.fault("pause", "all", nodes):
                for step, some, seconds in (("pause", followers, 0.06), ("pause", [leader], 0), ("resume", followers, 0.02), ("pause", followers, 6)):
                    for node in some:
                        getattr(node, step)()
                    await sleep(seconds)
                leader.resume()
                await sleep(0.3)
                for node in followers:
                    node.resume()
            await sleep(SHORT)


async def power_cut_with_clocks_behind(stage):
    nodes = await stage.found(3)
    async with stage.load():
        await sleep(3)
    await stage.kill(*nodes, reboot=True)
    with stage.fault("all_clocks_behind", "one", [], by=-HOURS):
        for node in nodes:
            node.set_clock(-HOURS)
        await stage.start(*nodes)
        await sleep(5)
        async with stage.served("G10", "a shard serves after a power cut, whatever its clocks say", stage.world.wallets, nodes, 2):
            await sleep(3)
        for node in nodes:
            node.set_clock(0)


async def future_keys_after_a_restart(stage):
    """All clocks step back a day, first soon after one node has restarted, and then in a power cut."""
    nodes = await stage.found(3)

    async def refuse_future_keys(text):
        async def pay():
            key, (payer, payee) = new_key(stage.rng, age=-720 * HOURS), stage.rng.sample(stage.world.wallets, 2)
            status, reply = await stage.api.transfer(key, payer, payee, 1)
            stage.claim("D16", f"a new key of next month is refused {text}", status != 201, reply)

        async with stage.repeating(pay, 20):
            await sleep(6)

    await sleep(5)  # for the time to be trusted, and logged
    await stage.kill(nodes[0])
    await stage.start(nodes[0])
    await sleep(1)
    await stage.split_to(3)  # so that it leads some shard
    for node in nodes:
        node.set_clock(-24 * HOURS)
    await refuse_future_keys("after a restart")
    for node in nodes:
        node.set_clock(0)
    await sleep(3)
    await stage.kill(*nodes, reboot=True)
    for node in nodes:
        node.set_clock(-24 * HOURS)
    await stage.start(*nodes)
    await refuse_future_keys("after a power cut")
    stage.is_closed = True  # those keys have no outcome until next month


SCENES = [one_machines_clock, one_clock_at_restarts, pauses_under_holds, pause_of_a_whole_host, power_cut_with_clocks_behind]
SCENES += [future_keys_after_a_restart]
