"""Clients whose payments have rules, and race. They have a currency and a part of the record to themselves, for judge/rules.py."""

import asyncio
import time
from random import Random

from ids import bits_of, new_account, new_key
from record import FINAL, Writer
from recorder.api import Answer, Api, each, insist
from recorder.closing import await_credits, read_whole_statement
from recorder.feed import Chain
from recorder.opening import SUPPLY

CURRENCY = "FARE"
RIDERS, MERCHANTS = 16, 6
CAPS = (("fares", 3, 700), ("fares", 3, 900), ("säsong", 10**6, 1500))  # a name, the seconds in its period, and a maximum
EVERYTHING = 2**53 - 1


class Apart:
    """Writes where the judges of payments without rules do not look."""

    def __init__(self, writer: Writer) -> None:
        self.writer = writer

    def write(self, kind: str, **fields) -> None:
        self.writer.write("ruled", was=kind, **fields)


class Commuters:
    def __init__(self, apis: list[Api], rng: Random, rivals: bool) -> None:
        """The first of `apis` takes any request, and the others only transfers. With `rivals`, answered keys are also sent with other rules."""
        self.apis, self.rng, self.rivals = apis, rng, rivals
        self.accounts, self.sent, self.paid = [], [], []

    @property
    def api(self) -> Api:
        return self.apis[0]

    async def open(self) -> None:
        self.reserve = (await insist(lambda: self.api.call("currency", "PUT", f"/v1/currencies/{CURRENCY}", {"supply": SUPPLY}), (200, 201)))["reserve"]
        self.accounts.append(self.reserve)
        accounts = [account for account in await asyncio.gather(*(self.enrol() for _ in range(RIDERS + MERCHANTS))) if account]
        self.merchants = sorted(accounts, key=bits_of)[:: len(accounts) // MERCHANTS + 1]  # so that every shard has some
        self.riders = [account for account in accounts if account not in self.merchants]

    async def enrol(self) -> str | None:
        self.accounts.append(account := new_account(self.rng))
        if not await insist(lambda: self.api.open(account, CURRENCY), (200, 201), tries=3):
            return None
        await self.pay(self.reserve, account, 3000)
        return account

    async def attempt(self, request: dict, patience: float = 7) -> Answer:
        key, payer, payee, amount, terms = request.values()
        if "closes" in terms:
            body, headers = {"sweep_to": payee}, {"Idempotency-Key": key}
            return await self.api.call("transfer", "POST", f"/v1/accounts/{payer}/close", body, headers, patience, **request)
        if "expires_in_s" in terms:
            return await self.api.hold(key, payer, amount, terms["expires_in_s"], patience=patience)
        return await self.rng.choice(self.apis).transfer(key, payer, payee, amount, "committed", terms=terms, patience=patience)

    async def pay(self, payer: str, payee: str, amount: int, **terms) -> dict | None:
        """The receipt, if it was paid. Some callers hang up, and some ask two nodes at once."""
        self.sent.append(request := {"key": new_key(self.rng), "payer": payer, "payee": payee, "amount": amount, "terms": terms})
        patience = self.rng.uniform(0.001, 0.01) if self.rng.random() < 0.05 else 7
        answers = await asyncio.gather(*(self.attempt(request, patience) for _ in range(self.rng.choice((1, 1, 1, 2)))))
        return next((reply for status, reply in answers if status == 201), None)

    def some(self, **chances: tuple[float, object]) -> dict:
        return {name: value for name, (chance, value) in chances.items() if self.rng.random() < chance}

    async def fare(self, rider: str, **terms) -> None:
        rng, merchant = self.rng, self.rng.choice(self.merchants)
        name, length, most = rng.choice(CAPS)
        cap = {"name": name, "period": int(time.time() / length) - rng.choice((0, 0, 0, 0, 0, 0, 1, 3)), "max": most}
        fees = [{"to": rng.choice(self.merchants), "amount": rng.randint(1, 30)}]
        terms = self.some(cap=(0.85, cap), up_to=(0.6, True), fees=(0.25, fees)) | terms
        if receipt := await self.pay(rider, merchant, rng.randint(100, 400), **terms):
            self.paid.append((receipt["id"], rider, merchant, receipt["amount"]))

    async def fares(self, rider: str) -> None:
        await asyncio.gather(*(self.fare(rider) for _ in range(4)))

    async def at_one_sequence(self, rider: str) -> None:
        status, reply = await self.api.read(rider)
        if status == 200:
            await asyncio.gather(*(self.fare(rider, if_sequence=reply["sequence"] + ahead) for ahead in (0, 0, 0, 1)))

    async def top_up(self, rider: str) -> None:
        await self.pay(self.reserve, rider, self.rng.randint(1, 2000))
        await self.api.read(rider)

    async def pay_out(self, rider: str) -> None:
        payer = self.rng.choice((rider, self.merchants[0]))
        await asyncio.gather(self.fare(rider), self.pay(payer, self.merchants[1], EVERYTHING, up_to=True))

    async def refunds(self, _: str) -> None:
        if self.paid:
            key, rider, merchant, amount = self.rng.choice(self.rng.choice((self.paid, self.paid[-5:], self.paid[:40])))
            parts = (max(1, amount // self.rng.choice((1, 2, 3, 9, 20))) for _ in range(3))
            await asyncio.gather(*(self.pay(merchant, rider, part, refund_of=key, **self.some(partial=(0.85, True), up_to=(0.3, True))) for part in parts))

    async def capture(self, rider: str) -> None:
        if hold := await self.pay(rider, rider, self.rng.randint(100, 900), expires_in_s=3600):
            await asyncio.sleep(self.rng.random())
            await self.fare(rider, hold=hold["id"])
            await self.api.release(rider, hold["id"])

    async def freeze(self, rider: str) -> None:
        for frozen in (True, False):
            status, reply = await self.api.read(rider)
            if status == 200:
                await self.api.freeze(rider, frozen, reply["version"])
            await asyncio.sleep(0.5)

    async def close(self, rider: str) -> None:
        """Two closings race fares and a credit. The account stays in use for a while, and is then swept again."""
        await asyncio.gather(self.fares(rider), self.top_up(rider), *(self.pay(rider, heir, 0, closes=True) for heir in self.rng.sample(self.merchants, 2)))
        await asyncio.sleep(self.rng.uniform(0, 4))
        if (successor := await self.enrol()) and rider in self.riders:
            self.riders[self.riders.index(rider)] = successor
        await self.pay(rider, self.merchants[0], 0, closes=True)

    async def return_of_any_rider(self, _: str) -> None:
        if self.paid:
            await self.top_up(rider := self.rng.choice(self.paid)[1])
            await self.fare(rider)

    async def retry(self, _: str) -> None:
        request = self.rng.choice(self.sent)
        if (await self.attempt(request))[0] in FINAL and self.rivals and (cap := request["terms"].get("cap")):
            body = {"from": request["payer"], "to": request["payee"], "amount": request["amount"], **request["terms"], "cap": {**cap, "max": cap["max"] + 1}}
            await self.api.call("rival", "POST", "/v1/transfers", body, {"Idempotency-Key": request["key"]})

    async def act(self) -> None:
        weights = {self.fares: 6, self.at_one_sequence: 3, self.top_up: 4, self.pay_out: 1, self.refunds: 5, self.capture: 2}
        weights |= {self.freeze: 0.5, self.close: 1, self.return_of_any_rider: 1, self.retry: 6}
        await self.rng.choices(list(weights), list(weights.values()))[0](self.rng.choice(self.riders))

    async def open_all(self) -> None:
        await each(self.accounts[1:], lambda account: insist(lambda: self.api.open(account, CURRENCY), (200, 201)))

    async def close_books(self) -> None:
        """Sends every key again, and reads every account, its statement and the whole feed."""
        api = self.api
        await self.open_all()
        await each(self.sent, lambda request: insist(lambda: self.attempt(request), tries=120), at_once=32)
        await await_credits(api)
        await each(self.accounts, lambda account: insist(lambda: api.read(account, last=True), (200,)))
        await each(self.accounts, lambda account: read_whole_statement(api, account))
        chain = Chain(api, limits=(1000, 10_000))
        api.writer.write("books", chain=chain.name, status=await chain.drain())
