"""A hold never closes early. Once it is overdue it is not captured, and gets no payment rejected."""

import time
from asyncio import sleep
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from faults import network
from ids import new_key
from judge.lifetimes import ROUNDING, seconds
from recorder.api import insist
from recorder.closing import learn_outcomes
from recorder.opening import WALLET
from scenes.stage import Stage

RIDES = 15  # a second
MAX_RIDING = 70  # seconds


@asynccontextmanager
async def watching_holds(stage: Stage, riders_lead: Callable[[], float] = lambda: 0) -> AsyncIterator[None]:
    """Each rider holds all that it has, and tries to pay just before the end. Just after it, half pay and half capture. Shards split and merge."""
    api, rng = stage.api, stage.rng
    shop, *riders = await stage.accounts("", RIDES * MAX_RIDING)

    def fresh_key() -> str:
        return new_key(rng, age=-riders_lead())

    async def ride() -> None:
        if not riders:
            return
        rider, key, lifetime, asked = riders.pop(), fresh_key(), rng.choice((2, 4, 8)), time.time()
        opened = await insist(lambda: api.hold(key, rider, WALLET, lifetime), tries=80)
        if "expires_at" not in (opened or {}):
            return
        due = min(seconds(opened["expires_at"]), time.time() + lifetime)  # the second is for clocks that are ahead
        await sleep(asked + lifetime - rng.uniform(0.1, 0.5) - time.time())
        status, reply = await api.transfer(fresh_key(), rider, shop, 1, "committed")
        if (left := asked + lifetime - time.time()) > ROUNDING and status in (201, 422):
            stage.claim("G25 N10", "a hold lasts as long as was asked", status == 422, [opened, left, reply])
        await sleep(due + ROUNDING - time.time())
        last, terms = fresh_key(), rng.choice(({}, {"hold": key}))
        reply = await insist(lambda: api.transfer(last, rider, shop, 1, "committed", terms=terms), tries=120) or {}
        if terms:
            stage.claim("N11", "an overdue hold is not captured", reply.get("code") == "hold_not_open", [opened, last, reply])
        else:
            stage.claim("N11", "an overdue hold gets no payment rejected", reply and "code" not in reply, [opened, last, reply])

    async with stage.rush(await stage.callers(), rate=20), stage.repeating(ride, RIDES):
        await sleep(4)
        yield


async def holds_through_failovers(stage: Stage) -> None:
    """Every clock is right."""
    nodes = await stage.found(4)
    async with watching_holds(stage):
        for node in nodes:
            await stage.kill(node)
            await sleep(1)
            await stage.start(node)
            await sleep(2)
            for fault in (stage.pausing(node), stage.cutting(network.between([node], nodes))):
                with fault:
                    await sleep(2.5)
                await sleep(2)


async def holds_through_restarts(stage: Stage) -> None:
    """Every clock is right, and holds fall due while all nodes are killed, without power, or paused."""
    nodes = await stage.found(3)
    async with watching_holds(stage):
        for reboot, outage in ((False, 0), (False, 3), (True, 0), (True, 5)):
            with stage.fault("power_cut" if reboot else "kill", "all", nodes):
                await stage.kill(*nodes, reboot=reboot)
                await sleep(outage)
                await stage.start(*nodes)
            await sleep(7)
        with stage.pausing(*nodes):
            await sleep(3)
        await sleep(4)


async def leap_under_holds(stage: Stage, riders_too: bool) -> None:
    """Both clocks of one node leap ahead, then the others', and then all at once, with failovers between. At last the wall clocks step.

    The store's clock goes with the riders'."""
    nodes, leap = await stage.found(3), 30

    def riders_lead() -> float:
        return min(node.clock_error for node in nodes) if riders_too else 0

    with stage.fault("clocks_leap", "all", [], skewed=[node.name for node in nodes], by=5 * leap):
        async with watching_holds(stage, riders_lead), stage.repeating(stage.api.health, 2):
            for node in nodes:
                node.set_clock(leap, leap)
                for reader in nodes:
                    reader.set_stores_clock(int(riders_lead()))
                if not (riders_too and node is nodes[1]):  # the riders stay with most of the nodes
                    await sleep(5)
            for turn, victim in enumerate(nodes, 2):
                for node in nodes:
                    node.set_clock(turn * leap, turn * leap, shared=riders_too)
                await sleep(turn - 1.5)
                await stage.kill(victim)
                await stage.start(victim)
                await sleep(7)
            await sleep(5)
            for node in nodes:
                node.set_clock(5 * leap, 4 * leap, shared=riders_too)
            await sleep(5)
        await learn_outcomes(stage.api, stage.lines(), tries=120)  # a payment may wait for a hold that is late by every leap
        await stage.close_books()


async def holds_through_leaps(stage: Stage) -> None:
    await leap_under_holds(stage, riders_too=False)


async def holds_through_leaps_of_callers_too(stage: Stage) -> None:
    await leap_under_holds(stage, riders_too=True)


async def holds_while_clocks_step_to_and_fro(stage: Stage) -> None:
    """All clocks step ahead, back and ahead again. Holds from each span are captured once both their lifetime and their date have passed."""
    nodes, step, lifetime = await stage.found(3), 60, 14
    api, (shop, *riders) = stage.api, await stage.accounts("", 101)

    async def ride() -> None:
        if not riders:
            return
        rider, key, asked = riders.pop(), new_key(stage.rng), time.time()
        opened = await insist(lambda: api.hold(key, rider, WALLET, lifetime))
        due = max(time.time() + lifetime, seconds(opened["expires_at"]) - step)
        await sleep(asked + lifetime - 0.5 - time.time())
        status, reply = await api.transfer(new_key(stage.rng), rider, shop, 1, patience=0.4)
        if time.time() < asked + lifetime:
            stage.claim("G25 N10", "a hold lasts as long as was asked", status != 201, [opened, reply])
        await sleep(due + stage.rng.uniform(0.2, 3) - time.time())
        status, reply = await api.transfer(new_key(stage.rng), rider, shop, 1, terms={"hold": key})
        stage.claim("N11", "an overdue hold is not captured", status != 201, [opened, reply])

    stage.is_closed = True  # a call that needs such a hold may wait for ten minutes
    with stage.fault("clocks_step", "all", nodes):
        async with stage.repeating(ride, 10):
            for error in (step, 0, step):
                await sleep(3)
                for node in nodes:
                    node.set_clock(error)
            await sleep(1)


SCENES = [holds_through_failovers, holds_through_restarts, holds_through_leaps, holds_through_leaps_of_callers_too, holds_while_clocks_step_to_and_fro]
