"""A wallet's operations, racing each other on a few accounts: terms, refunds, holds, freezes, and statements between two times."""

import time
from asyncio import gather, sleep
from datetime import datetime, timedelta, timezone
from urllib.parse import urlencode

from ids import new_account, new_key
from record import FINAL
from recorder.api import insist, open_loop
from recorder.opening import WALLET, fund

CARDS, FREEZABLE = 80, 20
RATE = 70  # actions a second, of about five requests each


class Cards:
    def __init__(self, api, world):
        self.api, self.world, self.rng = api, world, api.rng
        self.cards = [new_account(self.rng) for _ in range(CARDS)]
        self.payments, self.holds, self.changes = [], [], []
        self.mix = {
            self.pay_and_read: 12,
            self.race_terms: 3,
            self.pay_a_bad_fee: 1,
            self.refund: 14,
            self.ride: 18,
            self.overtake_opening: 4,
            self.revisit_hold: 5,
            self.hoard: 0.4,
            self.lose_card: 3,
            self.repeat_change: 2,
            self.resend: 5,
            self.read_period: 6,
        }

    async def run(self, stop):
        await self.open()
        await open_loop(self.act, RATE, stop)

    async def open(self):
        await fund(self.api, self.world.currency, self.cards)
        for card in self.cards[::4]:  # these holds must last through every fault, and be in every backup
            key, amount = new_key(self.rng), self.rng.randint(1, 9999)
            await insist(lambda: self.api.hold(key, card, amount, 86400))

    def act(self):
        return self.rng.choices(list(self.mix), self.mix.values())[0]()

    def patience(self):
        """Some attempts hang up at once, and so may take effect after what follows them."""
        return self.rng.uniform(0.0005, 0.01) if self.rng.random() < 0.08 else 7

    def key(self):
        return new_key(self.rng, age=self.rng.choice((0, 0, 0, 0, 10, 86400)) * self.rng.random())

    def earlier(self, items):
        """Half are from about when a shard forgets a key, and half are of any age."""
        return items[-self.rng.randint(1, min(len(items), self.rng.choice((100, 10**9))))]

    def draft(self, payer=None, most=WALLET // 3, **terms):
        payer = payer or self.rng.choice(self.cards)
        others = [card for card in self.cards if card != payer]
        payee, fees = self.rng.choice(others), self.rng.choice((0, 0, 1, 2, 7))
        if fees:
            payees = (self.rng.choice((payee, *self.rng.sample(others, 3))) for _ in range(fees))
            terms["fees"] = [{"to": to, "amount": self.rng.randint(1, 20_000)} for to in payees]
        if self.rng.random() < 0.6:
            terms["reference"] = "".join(self.rng.choices('ab "\\é€🚌', k=self.rng.randint(1, 16)))
        return self.key(), payer, payee, self.rng.randint(1, most), terms

    async def persist(self, request):
        for _ in range(self.rng.choice((1, 4, 4, 4))):
            if (await request())[0] in FINAL:
                return

    async def send(self, *payment):
        self.payments.append(payment)
        *transfer, terms = payment
        wait = self.rng.choice(("committed", "settled"))
        await self.persist(lambda: self.api.transfer(*transfer, wait, terms=terms, patience=self.patience()))

    async def open_hold(self, *hold):
        self.holds.append(hold)
        await self.persist(lambda: self.api.hold(*hold, patience=self.patience()))

    def draft_hold(self, card=None, most=WALLET // 2):
        return self.key(), card or self.rng.choice(self.cards), self.rng.randint(1, most), self.rng.choice((1, 2, 5, 12))

    def capture(self, key, card, amount, _):
        return self.send(*self.draft(card, most=amount + amount // 4, hold=key))

    def release(self, key, card, *_):
        return self.api.release(card, key, patience=self.patience())

    async def pay_and_read(self):
        _, payer, payee, _, terms = payment = self.draft()
        await self.send(*payment)
        await gather(*map(self.api.read, {payer, payee, *(fee["to"] for fee in terms.get("fees", ()))}))

    async def race_terms(self):
        """One key, with other terms or for a hold."""
        *transfer, terms = self.draft()
        key, payer, _, amount = transfer
        reordered = {"fees": terms["fees"][::-1]} if "fees" in terms else {}
        rival = terms | self.rng.choice(({"reference": "another"}, reordered))
        racer = self.send(*transfer, rival) if self.rng.random() < 0.7 else self.open_hold(key, payer, amount, 2)
        await gather(self.send(*transfer, terms), racer)

    async def pay_a_bad_fee(self):
        *transfer, terms = self.draft()
        bad = {"to": self.rng.choice((new_account(self.rng), self.rng.choice(self.world.foreign))), "amount": 1}
        await self.send(*transfer, terms | {"fees": [*terms.get("fees", ())[:6], bad]})

    async def refund(self):
        """Rival refunds of an earlier payment, or of one on its way. Some are too large, and some come from a fee's payee."""
        racing = not self.payments or self.rng.random() < 0.2
        key, payer, payee, amount, terms = payment = self.draft() if racing else self.earlier(self.payments)

        def one():
            refunder = self.rng.choice([payee] * 9 + [fee["to"] for fee in terms.get("fees", ()) if fee["to"] in self.cards])
            part = self.rng.choice((amount, amount + 1, self.rng.randint(1, amount)))
            return self.send(self.key(), refunder, payer, part, {"refund_of": key})

        await gather(*([self.send(*payment)] if racing else []), *(one() for _ in range(self.rng.randint(1, 3))))

    async def ride(self):
        """Captures, a release and the expiry race to close a hold, while a payment tries to spend what it holds."""
        _, card, _, seconds = hold = self.draft_hold()
        await gather(*(self.open_hold(*hold) for _ in range(self.rng.randint(1, 2))))
        await gather(self.api.read(card), self.send(*self.draft(card, most=WALLET)))
        await sleep(self.rng.choice((0, self.rng.random() * seconds, seconds - 0.03)))
        await gather(*(close(*hold) for close in self.rng.choices((self.capture, self.release), k=self.rng.randint(0, 3))))
        await self.api.read(card)

    async def overtake_opening(self):
        hold = self.draft_hold()
        await gather(self.rng.choice((self.capture, self.release))(*hold), self.open_hold(*hold))
        await sleep(self.rng.random())
        await self.api.read(hold[1])
        await self.capture(*hold)

    async def revisit_hold(self):
        """A duplicate of an opening must not open it again."""
        if self.holds:
            hold = self.earlier(self.holds)
            await self.open_hold(*hold)
            await gather(self.api.read(hold[1]), self.api.look_up(hold[1], hold[0]))
            await self.rng.choice((self.capture, self.release))(*hold)

    async def hoard(self):
        card = self.rng.choice(self.cards)
        await gather(*(self.open_hold(*self.draft_hold(card, most=20_000)[:3], 2) for _ in range(10)))
        await self.api.read(card)

    async def lose_card(self):
        card = self.rng.choice(self.cards[:FREEZABLE])
        await self.open_hold(*(hold := self.draft_hold(card)))
        for frozen in (True, False):
            status, account = await self.api.read(card)
            if status == 200:
                rivals = [frozen, *self.rng.choices((True, False), k=self.rng.choice((0, 0, 1, 2)))]
                await gather(*(self.change(card, wish, account["version"]) for wish in rivals))
            await gather(self.send(*self.draft(card)), self.capture(*hold), self.open_hold(*self.draft_hold(card, 9999)))
            await sleep(self.rng.random() * 2 * frozen)

    async def change(self, *change):
        self.changes.append(change)
        await self.api.freeze(*change, patience=self.patience())

    async def repeat_change(self):
        if self.changes:
            await self.change(*(change := self.earlier(self.changes)))
            await self.api.read(change[0])

    async def resend(self):
        if self.payments:
            key, payer, *_ = payment = self.earlier(self.payments)
            await gather(self.send(*payment), self.api.look_up(payer, key))

    async def read_period(self):
        """Reads a period of any age, or one that has no end. Then reads one whose edges are the times of its entries."""
        card = self.rng.choice(self.cards)
        since = time.time() - self.rng.choice((3, 20, 300, 86400)) * self.rng.random()
        if self.rng.random() < 0.1:
            since = time.time() + self.rng.choice((-1, 20)) * 86400 - self.rng.uniform(0, 200)  # where wrong clocks put entries
        edges = [self.stamp(since), self.stamp(since + self.rng.uniform(0, 20))]
        if abs(since - time.time()) < 20 and self.rng.random() < 0.5:
            edges[1] = None
        if entries := await self.walk(card, *edges):
            await self.walk(card, *sorted(self.rng.choice(entries)["time"] for _ in range(2)))

    def stamp(self, seconds):
        zone = timezone(timedelta(minutes=self.rng.choice((0, 330, -480))))
        return datetime.fromtimestamp(seconds, zone).isoformat(timespec="milliseconds")

    async def walk(self, card, since, until):
        start, entries = time.time(), []
        query = {"since": since, "until": until, "limit": self.rng.choice((3, 20, 100))}
        while True:
            path = f"/v1/accounts/{card}/entries?" + urlencode({name: value for name, value in query.items() if value})
            if not (page := await insist(lambda: self.api.call("period_page", "GET", path, asked=path), (200,), tries=4)):
                return None
            entries += page["entries"]
            if not page["next"]:
                self.api.writer.write("period", account=card, since=since, until=until, start=start, entries=entries)
                return entries
            query["cursor"] = page["next"]
