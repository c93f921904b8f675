"""Accounts are opened in bulk, in two rival currencies, while shards are sealed and their leaders fail."""

from asyncio import gather, sleep
from collections import defaultdict

from ids import new_account
from recorder.api import each, insist
from recorder.feed import Chain
from recorder.opening import fund
from scenes.stage import CURRENCY, Stage
from scenes.storms import OTHER

PATH = "/v1/accounts/batch"


async def bulk_openings_at_a_seal(stage: Stage) -> None:
    await stage.found(5)
    api, rng = stage.api, stage.rng
    await fund(api, OTHER, [])
    asked, told_open, told_taken = defaultdict(set), defaultdict(set), defaultdict(set)

    async def claim_open(account: str, currency: str) -> None:
        if reply := await insist(lambda: api.call("scene", "GET", f"/v1/accounts/{account}"), (200, 404)):
            stage.claim("N35", "an account that was counted as open can be read", (reply.get("currency"), reply.get("balance")) == (currency, 0), [account, reply])

    async def send(ids: list[str], currency: str) -> None:
        for account in ids:
            asked[account].add(currency)
        status, reply = await api.call("bulk", "POST", PATH, {"currency": currency, "ids": ids}, patience=rng.choice((0.01, 7, 7, 7)), ids=ids, currency=currency)
        if status != 200:
            return stage.claim("N35", "a sound request is at worst put off", status in (0, 503), reply)
        failures = {failure["id"]: failure["problem"]["status"] for failure in reply["failures"]}
        opened = [account for account in ids if account not in failures]
        stage.claim("N35", "each id is open, or has its problem", reply["open"] == len(opened) and set(failures.values()) <= {409, 503}, [len(ids), reply["open"]])
        for account in ids:
            if failures.get(account) != 503:
                (told_taken if account in failures else told_open)[account].add(currency)
        await gather(*(claim_open(account, currency) for account in opened[-2:]))

    async def race() -> None:
        ids = [new_account(rng) for _ in range(rng.choice((2, 30, 30, 30, 100, 1000)))]
        await gather(send(ids, CURRENCY), send(ids[::-2], rng.choice((CURRENCY, OTHER))))

    spoilt = [new_account(rng) for _ in range(1001)]
    for ids in (spoilt, [*spoilt[:9], "no id"]):
        status, reply = await stage.ask("POST", PATH, {"currency": CURRENCY, "ids": ids})
        stage.claim("N35", "too many ids, or a malformed one, refuse the request", status == 400, reply)
    async with stage.load(), stage.repeating(race, 6):
        for turn in range(8):
            verb, prefix, reshape = (("split", "", stage.split), ("merge", "1", stage.merge))[turn % 2]
            leader = (await stage.holders(prefix))[0]
            with stage.dragging():
                await stage.order("POST", f"/v1/shards/{verb}", {"prefix": prefix})
                await sleep(0.1 * turn)
                if turn % 4 < 2:
                    await stage.kill(leader)
                    await stage.start(leader)
                else:
                    with stage.pausing(leader):
                        await sleep(2)
            await reshape(prefix)
            await sleep(1.5)  # for every node to list it
    await stage.close_books()
    stage.claim("N26", "the feed catches up", await Chain(api, limits=(10_000,)).drain() == 200, None)
    opened = defaultdict(list)
    for line in stage.lines()["changes"]:
        for event in line["reply"]["events"] if line["status"] == 200 else ():
            if event["type"] == "opened":
                opened[event["account"]].append(event["currency"])
    for account in [*asked, *spoilt]:
        found = set(opened[account])
        true = len(opened[account]) <= 1 and told_open[account] <= found <= asked[account] - told_taken[account] and (found or not told_taken[account])
        stage.claim("N23 N35", "an account was opened once, as its callers were told", true, [account, opened[account]])
    confirmed = [(account, currency) for account, currencies in told_open.items() for currency in currencies]
    await each(rng.sample(confirmed, min(2000, len(confirmed))), lambda pair: claim_open(*pair))


SCENES = [bulk_openings_at_a_seal]
