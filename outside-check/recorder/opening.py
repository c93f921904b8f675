"""Creates the currencies and the accounts that the clients use."""

from dataclasses import dataclass
from functools import partial

from ids import bits_of, new_account, new_key
from record import depths_of, prefixes_of
from recorder.api import each, insist

SUPPLY = 10**15
WALLET = 1_000_000  # amounts are drawn from a range this wide, so that sums identify transfers
TRIES = 240  # a client that starts late may fund its accounts during the first fault, which can be a power cut


@dataclass
class World:
    currency: str
    wallets: list  # the first few are contended
    foreign: list  # in another currency
    probes: dict  # for each prefix, two accounts under it


async def open_world(api):
    rng = api.rng
    wallets = [new_account(rng) for _ in range(1500)]
    foreign = [new_account(rng) for _ in range(20)]
    spare = [new_account(rng) for _ in range(500)]
    prefixes = prefixes_of(depths_of(api.cluster)[1])
    probes = {prefix: [a for a in spare if bits_of(a).startswith(prefix)][:2] for prefix in prefixes}
    ours, theirs = (f"{letter}{rng.randrange(10**5):05}" for letter in "AB")
    await fund(api, ours, wallets + sum(probes.values(), []))
    await fund(api, theirs, foreign)
    await insist(lambda: api.call("openapi", "GET", "/openapi.json"), (200,))
    return World(ours, wallets, foreign, probes)


async def fund(api, code, accounts):
    create = partial(api.call, "currency", "PUT", f"/v1/currencies/{code}", {"supply": SUPPLY})
    reserve = (await insist(create, (200, 201), TRIES))["reserve"]

    async def one(account):
        key = new_key(api.rng)
        await insist(lambda: api.open(account, code), (200, 201), TRIES)
        await insist(lambda: api.transfer(key, reserve, account, WALLET), tries=TRIES)

    await each(accounts, one)
