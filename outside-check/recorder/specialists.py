"""Clients that each try one promise: keys of any age, credits between shards, cashiers, and the probes."""

import asyncio
import time
from functools import partial

from ids import new_account, new_key
from recorder.api import each, insist, open_loop
from recorder.clients import Clients
from recorder.closing import await_credits
from recorder.opening import SUPPLY

AGES = (3, 75, 3600, 365 * 86400, 20 * 365 * 86400)  # seconds, at most
SETTLING = 5  # the documents give a credit no limit. This is five times the wait for one
FLOAT = 20_000  # of a cashier, at most. It is so little that some run dry


async def late_keys(api, world, stop):
    """First attempts with old keys, from payers that have paid since. Duplicates race them, and race their being forgotten."""
    clients, rng = Clients(api, world), api.rng

    async def pay():
        _, *contents = clients.draft()
        key = new_key(rng, age=rng.choice(AGES) * rng.random())
        for twin in (key, key[:24] + new_key(rng)[24:]):  # the second has the date that the first has made a floor
            for pause in (rng.uniform(1, 4), rng.choice((0, 1, 12))):
                await asyncio.gather(*(api.transfer(twin, *contents, late=True, patience=7) for _ in range(2)))
                await asyncio.sleep(0 if stop.is_set() else pause)

    await open_loop(pay, 20, stop)


async def crossings(api, world, stop):
    """Payments from one probe's prefix to another's, each sent again until it has settled."""

    async def cross():
        payer, payee = (api.rng.choice(pair) for pair in api.rng.sample(list(world.probes.values()), 2))
        key, node, start, settled = new_key(api.rng), api.rng.choice(list(api.nodes)), time.time(), False
        while not settled and time.time() < start + SETTLING:
            status, reply = await api.transfer(key, payer, payee, 3, node=node)
            if not (settled := status == 201 and reply["status"] == "settled"):
                await asyncio.sleep(0.1)
        api.writer.write("crossing", key=key, node=node, start=start, end=time.time(), settled=settled)

    await open_loop(cross, 50, stop)


async def readiness(api, _, stop):
    await asyncio.gather(*(open_loop(partial(probe, node), 5, stop) for node in api.nodes for probe in (api.ready, api.serves)))


async def top_ups(api, _, stop):
    """Cashiers pay while they are refilled and emptied. They have a currency of their own, and are judged apart."""
    rng, sent = api.rng, []
    code, payees = f"C{rng.randrange(10**5):05}", [new_account(rng) for _ in range(100)]

    def surely(kind, method, path, body=None, **about):
        return insist(lambda: api.call(kind, method, path, body, patience=10, **about), (200, 201), tries=480)  # the faults may have begun

    def refill(balance):
        return api.operate("refill", "PUT", f"/v1/currencies/{code}/cashiers", {"balance": balance}, patience=10)

    def send(key, payee, amount):
        body, about = {"from": f"cashier:{code}", "to": payee, "amount": amount}, {"payee": payee, "amount": amount}
        return api.call("top_up", "POST", "/v1/transfers", body, {"Idempotency-Key": key}, key=key, **about)

    async def top_up():
        sent.append(new := (new_key(rng), rng.choice(payees), rng.randint(1, FLOAT // 4)))
        await asyncio.gather(send(*new), send(*rng.choice((new, rng.choice(sent)))))

    reserve = (await surely("top_up_account", "PUT", f"/v1/currencies/{code}", {"supply": SUPPLY}))["reserve"]
    await each(payees, lambda payee: surely("top_up_account", "PUT", f"/v1/accounts/{payee}", {"currency": code}))
    await asyncio.gather(open_loop(top_up, 50, stop), open_loop(lambda: refill(rng.randrange(FLOAT)), 0.3, stop))

    await each(sent, lambda transfer: insist(lambda: send(*transfer)))
    await insist(lambda: refill(0), (200,))
    await await_credits(api)
    await each(payees, lambda payee: surely("topped_up", "GET", f"/v1/accounts/{payee}", account=payee))
    await surely("topped_up", "GET", f"/v1/accounts/{reserve}", account=reserve, supply=SUPPLY)


SPECIALISTS = {client.__name__: client for client in (late_keys, crossings, readiness, top_ups)}
