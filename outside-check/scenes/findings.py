"""Lists, past balances, searches and labels, while nodes fail without rest, shards split and merge, and history leaves for the archive."""

import time
from asyncio import gather, sleep
from datetime import UTC, datetime
from typing import Any
from urllib.parse import urlencode

from ids import new_key
from judge import findings
from judge.feed import last_statements
from recorder.api import insist
from scenes.stage import Stage
from scenes.storms import storm

PROMISES = "N54"


async def every_page(stage: Stage, path: str, field: str, **query: object) -> list[dict[str, Any]] | None:
    """None if some page got no answer, or said that it had not searched everything."""
    items: list[dict[str, Any]] = []
    while True:
        page = await insist(lambda: stage.ask("GET", f"{path}?{urlencode(query)}"), (200,), tries=8)
        if page is None or page.get("unsearched"):
            return None
        items += page[field]
        if page["next"] is None:
            return items
        query["cursor"] = page["next"]


async def finding_in_a_storm(stage: Stage) -> None:
    await stage.found(5)
    wallets, rng = stage.world.wallets, stage.rng
    asked: list[findings.Question] = []
    orders: list[dict[str, Any]] = []
    labelled: list[dict[str, Any]] = []

    async def ask(kind: str, path: str, field: str, **query: object) -> None:
        start = time.time()
        if (items := await every_page(stage, path, field, **query)) is not None:
            asked.append(findings.Question(kind, query, start, items))

    async def order() -> None:
        (payer, payee), key, reference = rng.sample(wallets, 2), new_key(rng), f"order {rng.randrange(40)} + é"
        status, _ = await stage.api.transfer(key, payer, payee, rng.choice((1, 10**12)), terms={"reference": reference}, node=stage.door())
        if status in (201, 422):
            orders.append({"key": key, "payer": payer, "reference": reference, "paid": status == 201, "end": time.time()})

    async def search() -> None:
        if orders:
            wanted = rng.choice(orders[-rng.choice((3, len(orders))) :])
            term = rng.choice(({"key": wanted["key"]}, {"reference": wanted["reference"]}, {"rejected": wanted["payer"]}))
            await ask("search", "/v1/transfers/search", "transfers", limit=rng.choice((2, 50)), **term)

    async def survey() -> None:
        at = datetime.fromtimestamp(round(time.time() - rng.uniform(0.1, 30), 1), UTC).isoformat()
        await gather(ask("list", "/v1/accounts", "accounts", limit=17), ask("balances", "/v1/balances", "balances", limit=17, at=at))

    async def label() -> None:
        path = f"/v1/accounts/{(account := rng.choice(wallets[:3]))}/labels"
        if "version" in (read := (await stage.ask("GET", path))[1]):
            change = {"labels": {"note": new_key(rng)}, "version": read["version"]}
            status, _ = await stage.ask("PUT", path, change)
            labelled.append({"account": account, **change, "status": status, "end": time.time()})

    async with stage.rush(await stage.callers(), rate=40), stage.repeating(order, 15), stage.repeating(search, 5):
        async with stage.repeating(survey, 1), stage.repeating(label, 8):
            await storm(stage)
        await sleep(2)
    await stage.close_books()
    await survey()
    books = findings.Books(last_statements(stage.lines()), set(wallets), orders, labelled)
    for text, holds, seen in findings.judge(asked, books):
        stage.claim(PROMISES, text, holds, seen)
    everyone = await every_page(stage, "/v1/accounts", "accounts") or []
    held = sum(it["balance"] for it in everyone if it["id"] != stage.reserve)
    told = (await stage.ask("GET", "/v1/audit"))[1]["currencies"][0]["customers"]
    stage.claim(PROMISES, "the audit says what customers hold", told == held, [told, held])


SCENES = [finding_in_a_storm]
