"""Wrong wall clocks. They excuse nothing: every time promise is judged meanwhile as if there were no fault."""

from asyncio import sleep
from contextlib import contextmanager

from faults.episodes import REST
from faults.upkeep import Upkeep
from ids import new_key
from recorder.api import each, insist

DAY = 86400
FORGETTING = 6  # seconds. A fault that lasts this long outlasts the retry window


class Clocks(Upkeep):
    @contextmanager
    def skewed(self, do, nodes, seconds, shared: bool = False):
        with self.fault(do, "one", [], skewed=[node.name for node in nodes], by=seconds):
            for node in nodes:
                node.set_clock(seconds, shared=shared)
            yield
            for node in nodes:
                node.set_clock(0)

    async def one_clock_ahead(self):
        """It starts with that clock too. The clients' keys from the future lie before its date, and must still be refused."""
        node = await self.aim()
        with self.skewed("one_clock_ahead", [node], 365 * DAY):
            await sleep(REST)
            await self.crash("kill", node, lambda: None, REST)

    async def one_clock_behind(self):
        with self.skewed("one_clock_behind", [await self.aim()], -365 * DAY):
            await sleep(FORGETTING)

    async def all_clocks_behind(self):
        with self.skewed("all_clocks_behind", self.nodes, -DAY):
            await sleep(FORGETTING)

    async def all_clocks_far_ahead(self):
        """Once the clocks are right, the probes' accounts must pay without the archive, though their floors are weeks ahead."""
        misdated = await self.pay_with_wrong_dates("all_clocks_far_ahead", 20 * DAY)
        await sleep(FORGETTING)
        await self.lose_archive()
        await self.resend(misdated)

    async def all_clocks_just_ahead(self):
        """The wrong dates really come, and the keys are sent again before, at and after that time."""
        misdated = await self.pay_with_wrong_dates("all_clocks_just_ahead", 15)
        for _ in range(3):
            await sleep(FORGETTING)
            await self.resend(misdated)

    async def pay_with_wrong_dates(self, do, ahead):
        """Each probe's account pays the other, with a key that is dated by the nodes' clocks."""
        pairs = [way for pair in self.steward.world.probes.values() for way in (pair, pair[::-1])]
        with self.skewed(do, self.nodes, ahead, shared=True):
            await sleep(REST)
            misdated = [(new_key(self.rng, age=-ahead), payer, payee, 2) for payer, payee in pairs]
            await self.resend(misdated)
            await sleep(REST)
        return misdated

    async def resend(self, transfers):
        api = self.steward.api
        await each(transfers, lambda transfer: insist(lambda: api.transfer(*transfer, misdated=True)))


CLOCKS = ["one_clock_ahead", "one_clock_behind", "all_clocks_behind", "all_clocks_far_ahead", "all_clocks_just_ahead"]
