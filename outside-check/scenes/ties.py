"""Two clocks are left, and nothing tells which is right. The judge finds any entry that the wrong one dated."""

import time
from asyncio import sleep

from ids import new_key
from recorder.api import insist
from scenes.holds import HOURS
from scenes.stage import Stage, within

AHEAD = 30  # seconds by which a key is too early, unless the wrong clock judges it
UNTIE_TIMEOUT = 5  # seconds. The documents state no limit, and nodes check their clocks every 3


async def tied_clocks(stage: Stage) -> None:
    """One node is dead, and the others restart, one of them an hour ahead. The first tie ends as its clock is set, and the second as the dead node returns."""
    wrong, right, dead = await stage.found(3)
    await stage.split_to(2)
    accounts, api = await stage.accounts("", 16), stage.api_for([wrong, right])
    known = [(new_key(stage.rng), *stage.rng.sample(accounts, 2), 1) for _ in range(20)]
    outcomes = {transfer: await insist(lambda: api.transfer(*transfer)) for transfer in known}

    async def probe() -> None:
        transfer = stage.rng.choice(known)
        status, reply = await api.read(transfer[1])
        stage.claim("N18", "balances are read during a tie", status == 200, [status, reply])
        status, reply = await api.transfer(*transfer)
        stage.claim("N18", "a known key gets its outcome during a tie", status == 201 and reply["sequence"] == outcomes[transfer]["sequence"], [status, reply])

    async def pay_early() -> None:
        status, reply = await api.transfer(new_key(stage.rng, age=-AHEAD), *stage.rng.sample(accounts, 2), 1)
        stage.claim("N18", "one wrong clock decides no key", status not in (201, 422), reply)

    async def is_reported() -> bool:
        return "clocks_tied" in await stage.listing("findings")

    async with stage.load():
        for is_set in (True, False):
            await sleep(5)  # for the time to be trusted, and logged
            await stage.kill(wrong, right, dead)
            with stage.fault("wrong_clock", "one", [], skewed=[wrong.name], by=HOURS, minority=True, tied=True):
                wrong.set_clock(HOURS)
                await stage.start(wrong, right)
                async with stage.repeating(pay_early, 5), stage.repeating(api.health, 2):
                    await sleep(3)
                    async with stage.repeating(probe, 10):
                        stage.claim("N18", "status reports the tie", await within(5, is_reported), is_set)
                        await sleep(3)
                last_early = time.time()
                if is_set:
                    wrong.set_clock(0)
                else:
                    await stage.start(dead)
                await sleep(UNTIE_TIMEOUT)
                async with stage.served("N18", "transfers go on once the tie has ended", accounts, [wrong, right], 2):
                    await sleep(3)
                wrong.set_clock(0)
            if is_set:
                await stage.start(dead)
    await sleep(last_early + AHEAD - 10 - time.time())  # until the early keys can have an outcome


SCENES = [tied_clocks]
