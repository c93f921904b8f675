"""Clients of the batch endpoint. Each outcome enters the record as one attempt at its transfer."""

import time

from record import FINAL
from recorder.clients import Clients

PATH = "/v1/transfers/batch"
RATE = 10  # batches a second


class Batches(Clients):
    async def act(self):
        if self.rng.random() < 0.1:
            return await self.send_malformed()
        size = 1000 if self.rng.random() < 0.005 else self.rng.randint(1, 30)
        batch = []
        while len(batch) < size:
            batch.append(self.member(batch))
        self.sent += batch
        for _ in range(self.rng.choice((1, 4))):
            if not (batch := await self.send_batch(batch)):
                return

    def member(self, batch):
        """Mostly new; else an old transfer, or a twin or a rival of one in the same batch."""
        draw = self.rng.random()
        if draw < 0.06 and batch:
            key, payer, payee, amount = self.rng.choice(batch)
            return key, payer, payee, amount + (draw < 0.02)
        return self.earlier() if draw < 0.12 else self.draft()

    async def send_batch(self, batch):
        """Returns the transfers that got no outcome."""
        wait = self.rng.choice(("committed", "settled"))
        patience = self.rng.uniform(0.0005, 0.02) if self.rng.random() < 0.05 else 7
        node, start = self.rng.choice(list(self.api.nodes)), time.time()
        about = {"node": node, "patience": patience, "keys": [transfer[0] for transfer in batch]}
        status, reply = await self.api.call("batch", "POST", PATH, {**body(batch), "wait": wait}, **about)
        outcomes = reply["outcomes"] if status == 200 else [{"status": 0}] * len(batch)
        for (key, payer, payee, amount), outcome in zip(batch, outcomes):
            heard = {"status": outcome["status"], "reply": outcome.get("transfer") or outcome.get("problem")}
            heard.update(node=node, start=start, end=time.time(), replayed=outcome.get("replayed"))
            self.api.writer.write("transfer", key=key, payer=payer, payee=payee, amount=amount, **heard)
        return [transfer for transfer, outcome in zip(batch, outcomes) if outcome["status"] not in FINAL]

    async def send_malformed(self):
        """Good transfers in a bad batch. They are never sent again, so any that was paid shows in the balances."""
        good = body([self.draft() for _ in range(3)])
        case, bad = self.rng.choice(
            [
                ("unknown field", {**good, "memo": 1}),
                ("a member that is no transfer", {"transfers": [*good["transfers"], 7]}),
                ("too long", {"transfers": (good["transfers"] * 334)[:1001]}),
            ]
        )
        await self.api.call("bad_batch", "POST", PATH, bad, case=case)


def body(batch):
    return {"transfers": [dict(zip(("id", "from", "to", "amount"), transfer)) for transfer in batch]}
