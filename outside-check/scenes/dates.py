"""While every clock is right, no delay may move a date outside its call. The judge of other records allows 50 ms, and this only a date's rounding."""

import asyncio
from asyncio import sleep

from faults import network
from faults.slowness import stop_and_go
from judge.feed import confirmed, last_statements
from judge.history import History
from judge.lifetimes import seconds
from scenes.stage import Stage

ROUNDING = 0.001  # seconds, since a date is in whole milliseconds


async def claim_dates(stage: Stage, early: float, late: float) -> None:
    await stage.close_books()
    history = History(stage.lines())
    for account, entries in last_statements(history.lines).items():
        for entry in entries.values():
            for transfer in history.keys.get((account if entry["amount"] < 0 else entry["counterparty"], entry["transfer"]), ()):
                if transfer.commit:
                    off = transfer.sent - seconds(entry["time"]), seconds(entry["time"]) - confirmed(history, account, entry)
                    stage.claim("N36", "an entry is dated between its call and its answer", off[0] <= early and off[1] <= late, [max(off), off[0], entry])


async def dates_under_delays(stage: Stage) -> None:
    """Each node in turn restarts while it is cut off and the others stutter, so that the answers to its first checks of the clocks are slow."""
    nodes = await stage.found(4)
    async with stage.rush(await stage.callers(), rate=80):
        for node in nodes * 2:
            others = [other for other in nodes if other is not node]
            with stage.fault("stutter", "all", nodes):
                stutter = asyncio.create_task(asyncio.to_thread(stop_and_go, others, 0.85, 2))
                with stage.cutting(network.between([node], others[: stage.rng.randint(1, 3)])):
                    await stage.kill(node, reboot=stage.rng.random() < 0.5)
                    await stage.start(node)
                    await asyncio.to_thread(stop_and_go, [node], 0.9, 1)
                await stutter
            with stage.pausing(*stage.rng.sample(nodes, stage.rng.randint(1, 4))):
                await sleep(stage.rng.choice((0.15, 0.4, 1.3)))
            await sleep(2)
    await claim_dates(stage, ROUNDING, ROUNDING)


async def one_clock_just_over_a_second_off(stage: Stage) -> None:
    """It is the leader's. The limits are those of "Slow answers" in docs/concepts/clocks.md."""
    await stage.found(3)
    async with stage.load(), stage.load():
        for error in (1.2, -1.2, 2.5, -2.5):
            leader = (await stage.holders(""))[0]
            with stage.fault("wrong_clock", "one", [leader], by=error):  # too little for status to name
                leader.set_clock(error)
                await sleep(4)
                await stage.kill(leader)
                await stage.start(leader)
                await sleep(3)
                leader.set_clock(0)
            await sleep(2)
    await claim_dates(stage, 0.2, 1.0)


SCENES = [dates_under_delays, one_clock_just_over_a_second_off]
