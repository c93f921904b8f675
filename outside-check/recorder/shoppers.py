"""Commuters who also have promotional credit, a weekly cap, and holds that they replace or capture in parts."""

import asyncio
import time
from functools import partial

from recorder.api import Answer, each, insist
from recorder.commuters import Commuters

DRAWS = (["promo", "main"], ["promo", "main"], ["main", "promo"], ["gift", "promo"])  # nobody has the pocket `gift`


class Shoppers(Commuters):
    async def enrol(self) -> str | None:
        if account := await super().enrol():
            await self.make_pocket(account)
        return account

    async def make_pocket(self, account: str) -> None:
        await insist(partial(self.api.call, "pocket", "PUT", f"/v1/accounts/{account}/pockets/promo"), (200, 201, 409), tries=120)

    async def open_all(self) -> None:
        await super().open_all()
        await each(self.accounts[1:], self.make_pocket)

    async def attempt(self, request: dict, patience: float = 7) -> Answer:
        if "expires_in_s" not in request["terms"]:
            return await super().attempt(request, patience)
        body = {"account": request["payer"], "amount": request["amount"], **request["terms"]}
        return await self.api.call("hold", "POST", "/v1/holds", body, {"Idempotency-Key": request["key"]}, patience, **request)

    def drawing(self) -> dict:
        return self.some(draw=(0.7, self.rng.choice(DRAWS)))

    async def pay(self, payer: str, payee: str, amount: int, **terms) -> dict | None:
        if "cap" in terms:
            terms |= self.drawing()
            if self.rng.random() < 0.6:
                terms["caps"] = [terms.pop("cap"), {"name": "week", "period": int(time.time() / 10), "max": 1600}]
        return await super().pay(payer, payee, amount, **terms)

    async def top_up(self, rider: str) -> None:
        grant = self.pay(self.reserve, rider, self.rng.randint(1, 500), into="gift" if self.rng.random() < 0.1 else "promo")
        await asyncio.gather(super().top_up(rider), grant)

    async def capture(self, rider: str) -> None:
        """Parts of a hold race its successor, and then parts of that."""
        opening = partial(self.pay, rider, rider, expires_in_s=3600, reference="trip")
        if not (first := await opening(self.rng.randint(300, 900), **self.drawing())):
            return
        parts = (self.fare(rider, hold=first["id"], keep_rest=True) for _ in range(2))
        successor, *_ = await asyncio.gather(opening(self.rng.randint(600, 1500), replaces=first["id"], **self.drawing()), *parts)
        if successor:
            await asyncio.gather(*(self.fare(rider, hold=successor["id"], **self.some(keep_rest=(0.7, True))) for _ in range(3)))
        for hold in filter(None, (first, successor)):
            await self.api.release(rider, hold["id"])
