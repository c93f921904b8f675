"""What the clients do: pay, race their own retries, reuse keys, read, and open accounts."""

import asyncio

from ids import new_account, new_key
from record import FINAL
from recorder import nonsense
from recorder.opening import WALLET


class Clients:
    def __init__(self, api, world):
        self.api, self.world, self.rng = api, world, api.rng
        self.sent = []
        self.mix = {
            self.pay: 40,
            self.pay_and_read: 8,
            self.read: 25,
            self.race_duplicates: 4,
            self.race_conflict: 2,
            self.resend_old: 5,
            self.borrow_key: 1,
            self.pay_late: 1,
            self.race_opening: 0.3,
            self.pay_impossibly: 1,
            self.send_nonsense: 1,
            self.pay_from_the_future: 0.2,
            self.look_up: 2,
            self.read_statement: 1,
        }

    async def act(self):
        await self.rng.choices(list(self.mix), self.mix.values())[0]()

    def wallet(self):
        return self.rng.choice(self.world.wallets[: self.rng.choice((8, 100, None, None))])

    def draft(self):
        payer = payee = self.wallet()
        while payee == payer:
            payee = self.wallet()
        return new_key(self.rng), payer, payee, self.rng.randint(1, WALLET // 2)

    async def send(self, *transfer):
        """Some attempts hang up at once, and some transfers are left with their outcome unknown."""
        self.sent.append(transfer)
        wait = self.rng.choice(("committed", "settled"))
        for _ in range(self.rng.choice((1, 4, 4, 4))):
            patience = self.rng.uniform(0.0005, 0.02) if self.rng.random() < 0.05 else self.rng.choice((2, 2, 7))
            status, _ = await self.api.transfer(*transfer, wait, patience=patience)
            if status in FINAL:
                return

    async def pay(self):
        await self.send(*self.draft())

    async def pay_and_read(self):
        transfer = self.draft()
        await self.send(*transfer)
        await asyncio.gather(self.api.read(transfer[1]), self.api.read(transfer[2]))

    async def read(self):
        await self.api.read(self.wallet())

    async def race_duplicates(self):
        transfer = self.draft()
        await asyncio.gather(*(self.send(*transfer) for _ in range(3)))

    async def race_conflict(self):
        key, payer, payee, amount = self.draft()
        other = self.wallet()
        rival = (payee, amount + 1) if other in (payer, payee) or self.rng.random() < 0.5 else (other, amount)
        await asyncio.gather(self.send(key, payer, payee, amount), self.send(key, payer, *rival))

    def earlier(self):
        if not self.sent:
            return self.draft()
        # Half are from about when a shard forgets a key, and half are of any age.
        return self.sent[-self.rng.randint(1, min(len(self.sent), self.rng.choice((1500, 10**9))))]

    async def resend_old(self):
        await self.send(*self.earlier())

    async def borrow_key(self):
        """A key belongs to its payer, so another payer may use it too."""
        await self.send(self.earlier()[0], *self.draft()[1:])

    async def pay_late(self):
        """A first attempt with a key that was made a while ago."""
        await self.send(new_key(self.rng, age=self.rng.choice((2, 10, 3600)) * self.rng.random()), *self.draft()[1:])

    async def race_opening(self):
        """Pays to and from an account while it is being opened, and again afterwards."""
        account, wallet = new_account(self.rng), self.wallet()

        def use():
            pay_in = self.send(new_key(self.rng), wallet, account, self.rng.randint(1, 9999))
            pay_out = self.send(new_key(self.rng), account, wallet, self.rng.randint(1, 999))
            return asyncio.gather(pay_in, pay_out, self.api.read(account))

        await asyncio.gather(use(), self.api.open(account, self.world.currency))
        await use()

    async def pay_impossibly(self):
        key, wallet, _, amount = self.draft()
        other = self.rng.choice((new_account(self.rng), self.rng.choice(self.world.foreign)))
        await self.send(key, *self.rng.sample((wallet, other), 2), amount)

    async def send_nonsense(self):
        await nonsense.send(self.api, *self.draft())

    async def pay_from_the_future(self):
        """It is never sent again, so any money that it moved shows in the balances."""
        _, payer, payee, amount = self.draft()
        key = {"Idempotency-Key": new_key(self.rng, age=-30 * 86400)}
        await self.api.call("future", "POST", "/v1/transfers", {"from": payer, "to": payee, "amount": amount}, key)

    async def look_up(self):
        key, payer, *_ = self.earlier()
        await self.api.look_up(payer, key)

    async def read_statement(self):
        account, cursor = self.wallet(), None
        for _ in range(self.rng.randint(1, 3)):
            status, reply = await self.api.page(account, self.rng.randint(1, 30), cursor)
            if status != 200 or not (cursor := reply["next"]):
                return
