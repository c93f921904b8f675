"""Requests that the runs leave out, or seldom send, while nodes fail without rest and shards split and merge."""

import time
from asyncio import gather, get_running_loop, sleep
from collections import Counter
from itertools import count

from ids import new_account, new_key
from judge.history import History
from judge.lifetimes import seconds
from judge.outcomes import CONFLICT
from judge.statements import entries_of
from recorder import batches
from recorder.api import Api, insist
from recorder.opening import fund
from scenes.restores import archived_entries
from scenes.stage import CURRENCY

OTHER = "EUR"
STORM = 40  # seconds
ROWS = """SELECT DISTINCT kind, account, transfer, sequence, amount, balance, counterparty, epoch_ms(time), date = make_timestamp(epoch_us(time))::DATE
FROM read_parquet('history/*/*.parquet')"""
FREEZES, ENDS = ("thawed", "frozen"), ("hold_captured", "hold_released", "hold_expired")
BROKEN_DOWN = ("fees", "refund_of", "hold")  # the terms that give a credit a row of the kind `breakdown`
NO_OUTCOMES = ("issue", "credit", "breakdown", "refund_mark", "opened", *FREEZES, *ENDS)
CODES = {"funds_held": "insufficient_funds", **dict.fromkeys(("unknown_payer", "unknown_payee", "unknown_fee_payee"), "unknown_account")}


class Batching(Api):
    """Sends its transfers in batches, terms and all. Each outcome enters the record as one attempt."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.waiting = []

    async def transfer(self, key, payer, payee, amount, wait="settled", patience=7, **about):
        member = {"id": key, "from": payer, "to": payee, "amount": amount, **about.get("terms", {})}
        start, answer = time.time(), get_running_loop().create_future()
        self.waiting.append((member, answer))
        if len(self.waiting) == 1:
            await sleep(0.03)
            await self.send(wait, patience)
        heard = await answer
        self.writer.write("transfer", key=key, payer=payer, payee=payee, amount=amount, start=start, end=time.time(), **heard, **about)
        return heard["status"], heard["reply"]

    async def send(self, wait, patience):
        batch, self.waiting, node = self.waiting, [], self.rng.choice(list(self.nodes))
        body, keys = {"transfers": [member for member, _ in batch], "wait": wait}, [member["id"] for member, _ in batch]
        status, reply = await self.call("batch", "POST", batches.PATH, body, node=node, patience=patience, keys=keys)
        for (_, answer), outcome in zip(batch, reply["outcomes"] if status == 200 else [{"status": 0}] * len(batch), strict=True):
            told = outcome.get("transfer") or outcome.get("problem")
            answer.set_result({"node": node, "status": outcome["status"], "reply": told, "replayed": outcome.get("replayed")})


async def storm(stage):
    """The archive comes and goes too, so that keys are forgotten at uneven times."""

    async def flicker():
        while time.time() + 8 < end:
            await sleep(stage.rng.uniform(3, 6))
            with stage.without_archive():
                await sleep(stage.rng.uniform(0.1, 2))

    end = time.time() + STORM
    with stage.fault("storm", "all", stage.nodes) as about:
        *blows, _ = await gather(*(stage.batter(node, end) for node in stage.nodes), flicker())
        about["blows"] = sum(blows, [])


async def compare_with_archive(stage):
    await stage.await_archive()
    history, rows = History(stage.lines()), await archived_entries(stage, stage.archive, ROWS)

    def claim_same(text, archived, told):
        differences = [list(only)[:5] for only in (Counter(archived) - Counter(told), Counter(told) - Counter(archived))]
        stage.claim("G14 D18", text, not any(differences), [len(told), *differences])

    fields = ("transfer", "sequence", "amount", "balance", "counterparty")
    stated = [(name, entry) for name, entries in entries_of(history).items() for entry in entries.values()]
    entries = [(name, *map(entry.get, fields), round(1000 * seconds(entry["time"]))) for name, entry in stated]
    claim_same("the archive has exactly the statements' entries", [tuple(row[1:-1]) for row in rows if row[0] in ("issue", "debit", "credit")], entries)
    outcomes = [(t.code or ("hold" if t.opens_hold else "debit"), t.payer, t.key) for t in history.transfers if t.code != CONFLICT]
    archived = [(CODES.get(kind, kind), payer, key) for kind, payer, key, *_ in rows if kind not in NO_OUTCOMES]
    claim_same("the archive has each key's outcome, and no other", archived, outcomes)
    legs = {(payee, t.key) for t in history.transfers if t.commit and any(map(t.terms.get, BROKEN_DOWN)) for payee, _ in t.legs}
    breakdowns = {(account, key) for kind, account, key, *_ in rows if kind == "breakdown"}
    claim_same("each payee of a payment with fees, a refund or a capture has its breakdown, and no other", breakdowns, legs)
    opened = [(name,) for name, account in history.accounts.items() if any(line["status"] == 200 for line in account.reads)]
    claim_same("the archive has each account's one opening", [(account,) for kind, account, *_ in rows if kind == "opened"], opened)
    holds = {(name, key): hold for name, account in history.accounts.items() for key, hold in account.holds.items()}
    captured = [(account, key) for kind, account, key, *_ in rows if kind == "hold_captured"]
    claim_same("the archive has exactly the captures", captured, [name for name, hold in holds.items() if hold.captures])
    ends = Counter((account, key) for kind, account, key, *_ in rows if kind in ENDS) - Counter(holds.keys())
    asked = Counter((FREEZES[line["frozen"]], line["account"]) for line in history.lines["freeze"])
    freezes = Counter((kind, account) for kind, account, *_ in rows if kind in FREEZES) - asked
    stage.claim("G14 D18", "only holds that were opened end, once each, and every freeze was asked for", not ends and not freezes, [*ends, *freezes][:5])
    stage.claim("D18", "each row is in its day's folder", all(row[-1] for row in rows), len(rows))


async def terms_in_batches(stage):
    """Fees, refunds and captures race each other within batches, and each payment is chased from node to node."""
    await stage.found(5)
    callers, api, rng = await stage.callers(), stage.api, stage.rng

    async def chase():
        """A credit that has been seen proves its debit, and an outcome must be found until long after its key is forgotten."""
        key, (payer, payee) = new_key(rng), rng.sample(stage.world.wallets, 2)

        async def watch():
            await gather(api.read(payee), api.look_up(payer, key))
            await gather(api.page(payer, 1), api.read(payee))

        await gather(api.transfer(key, payer, payee, rng.randint(1, 9999), "committed"), watch())
        for pause in (0, 2, 1, 2):
            await sleep(pause * rng.uniform(0.5, 1.5))
            await watch()

    async with stage.rush(callers, Batching(api.cluster, stage.writer, rng), rate=100), stage.repeating(chase, 15):
        await storm(stage)
    await stage.close_books()
    await compare_with_archive(stage)


async def rival_openings(stage):
    """One account is opened in two currencies at once, while it is paid in both. So is one currency, with two supplies."""
    await stage.found(5)
    callers, api, rng = await stage.callers(), stage.api, stage.rng
    payers = {CURRENCY: stage.world.wallets, OTHER: [new_account(rng) for _ in range(10)]}
    await fund(api, OTHER, payers[OTHER])
    codes = count()

    async def open_twice():
        account = new_account(rng)

        async def open_and_pay(currency):
            async def pay() -> None:
                await api.transfer(new_key(rng), rng.choice(payers[currency]), account, rng.randint(1, 99))

            await gather(pay(), insist(lambda: api.open(account, currency, patience=7), (200, 201, 409), tries=200))
            await gather(pay(), api.read(account))

        await gather(*map(open_and_pay, rng.choices(list(payers), k=rng.randint(2, 3))))

    async def create_twice():
        path = f"/v1/currencies/R{next(codes):05}"

        def create(supply):
            return insist(lambda: api.call("scene", "PUT", path, {"supply": supply}, patience=7), (200, 201, 409), tries=200)

        answers = await gather(create(1), create(2))
        made = [answer for answer in answers if answer and "supply" in answer]
        stage.claim("D8", "of two supplies for one currency, exactly one is taken", len(made) == 1, answers)

    async with stage.rush(callers), stage.repeating(open_twice, 20), stage.repeating(create_twice, 2):
        await storm(stage)


SCENES = [terms_in_batches, rival_openings]
