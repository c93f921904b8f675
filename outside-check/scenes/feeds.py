"""Consumers follow the change feed through handoffs, faults, restores and an upgrade. judge/feed.py judges their pages."""

import asyncio
import json
import re
import time
from asyncio import sleep
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

from ids import new_key
from judge.feed import last_statements
from judge.history import History
from judge.lifetimes import seconds
from recorder.feed import Chain, following
from recorder.opening import SUPPLY
from scenes.restores import SHORT_LEASE, Doomed, archived_entries, back_up, replace
from scenes.stage import Stage, Unstaged, until, within
from scenes.storms import storm
from scenes.volumes import claim_service, cut_power, found_on_volumes

GUIDE = Path(__file__).resolve().parents[2] / "docs/guides/change-feed.md"
PREFIXES = ("", "0", "10", "11", "01101")
LATE = 3  # seconds. The guide says "up to about 2"


def consumers(stage: Stage) -> list[Chain]:
    return [Chain(stage.api, prefix) for prefix in PREFIXES] + [Chain(stage.api, prefix, "now") for prefix in ("", "1")]


async def read_to_the_end(stage: Stage, chains: list[Chain], promises: str = "N26") -> None:
    """Once the books are closed and memory has forgotten, each chain goes on from its last cursor, and from two old ones."""
    await stage.close_books()
    await stage.await_archive()
    await sleep(4)
    for chain in chains:
        chain.api = stage.api
    forks = [chain.fork(stage.rng.randrange(len(chain.cursors))) for chain in chains * 2]
    for chain in [*chains, *forks, Chain(stage.api)]:
        status = await chain.drain()
        stage.claim(promises, "a chain catches up from a cursor of any age", status == 200, [chain.name, status])


async def feed_in_a_storm(stage: Stage) -> None:
    await stage.found(5)
    callers, chains = await stage.callers(), consumers(stage)
    async with following(chains), stage.rush(callers):
        await storm(stage)
    await read_to_the_end(stage, chains)


async def feed_through_handoffs(stage: Stage) -> None:
    """One node at a time is killed, paused or wiped, so that most handoffs finish. A moment in the middle stands for midnight."""
    nodes = await stage.found(5)
    callers, chains = await stage.callers(), consumers(stage)
    async with following(chains), stage.rush(callers):
        midnight = datetime.fromtimestamp(int(time.time()) + 15, UTC).strftime("%FT%TZ")
        day = asyncio.create_task(stage.command("changes", "--cursor-file", stage.folder / "cursor", "--until", midnight))
        for node in nodes:
            await sleep(3)
            with stage.pausing(stage.rng.choice(nodes)):
                await sleep(2)
            await stage.kill(node)
            await sleep(1)
            await (stage.wipe_and_restart if node is nodes[-1] else stage.start)(node)
        code, said = await day
    await read_to_the_end(stage, chains)
    stage.claim("N25", "`changes --until` ends once the day is closed", code == 0, said[-500:])
    (folder := stage.folder / "day").mkdir()
    (folder / "events.jsonl").write_text("".join(line + "\n" for line in said.splitlines() if line.startswith("{")))
    query = re.sub(r"\d{4}-\d\d-\d\dT00:00:00Z", midnight, re.search(r"```sql\n(.*?)```", GUIDE.read_text(), re.S)[1])
    told = Counter({account: balance for account, _, balance in await archived_entries(stage, folder, query)})
    history, due = History(stage.lines()), Counter({stage.reserve: SUPPLY})
    statements = last_statements(history.lines)
    for name, account in history.accounts.items():
        for debit in account.debits:
            if seconds(statements[name][debit.commit["reply"]["sequence"]]["time"]) < seconds(midnight):
                for party, amount in [(name, -debit.total), *debit.legs]:
                    due[party] += amount
    stage.claim("N25", "the guide's query gives each balance at midnight, and they add up", told == due and told.total() == SUPPLY, [told - due, due - told])


async def feed_through_power_cuts(stage: Stage) -> None:
    """The nodes and the archive lose what they have not synced. Every other time the syncs are slow, so that much is under way."""
    callers, archive, disks = await found_on_volumes(stage, 4)
    chains = consumers(stage)
    async with following(chains), stage.rush(callers):
        for turn in range(6):
            for node in disks if turn % 2 else ():
                node.flag("drag").touch()
            await sleep(stage.rng.uniform(1, 5))
            with stage.fault("power_cut", "all", stage.nodes):
                await cut_power(stage, disks)
                await archive.lose_power()
                for volume in (archive, *disks.values()):
                    volume.mount()
                for node in disks:
                    node.flag("drag").unlink(missing_ok=True)
                await stage.start(*disks)
            await claim_service(stage, "G10", "every shard serves after a power cut")
    await read_to_the_end(stage, chains)


async def feed_beside_a_dead_shard(stage: Stage) -> None:
    living, dying = await stage.found_two_shards_apart()
    payer, payee = await stage.accounts("0", 2)
    chains, api = consumers(stage), stage.api_for(living)
    watcher = Chain(api, limits=(10_000,))
    async with following(chains), stage.load():
        await watcher.drain()
        await stage.kill(*dying)
        died = time.time()
        for _ in range(6):
            if (await api.transfer(key := new_key(stage.rng), payer, payee, 1))[0] != 201:
                continue
            paid = time.time()

            async def has_come(key: str = key) -> dict | bool:
                status, reply = await watcher.page(1000)
                return status == 200 and any(event.get("transfer") == key for event in reply["events"]) and reply

            page = await within(LATE, has_come)
            stage.claim("N26", "a healthy shard's events arrive beside a dead one", page and time.time() < paid + LATE, time.time() - paid)
            if page and page["complete_until"]:
                stage.claim("N25", "`complete_until` stands still meanwhile", seconds(page["complete_until"]) <= died, page["complete_until"])
        await stage.start(*dying)
        await sleep(3)
    await read_to_the_end(stage, [*chains, watcher])


async def feed_needs_its_scope(stage: Stage) -> None:
    await stage.found(3)
    wallet, other = stage.world.wallets[:2]

    async def claim_status(text: str, expected: int, token: str, method: str, path: str, body: dict | None = None) -> None:
        headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": new_key(stage.rng)}
        for node in stage.nodes:
            status, reply = await stage.ask(method, path, body, at=node, headers=headers)
            stage.claim("N27", text, status == expected, [path, status, str(reply)[:300]])

    feed, reader = await stage.make_token("feed"), await stage.make_token("read", "pay", "open", "freeze")
    await sleep(1)
    await claim_status("the scope `feed` reads the feed", 200, feed["token"], "GET", "/v1/changes")
    await claim_status("other scopes do not", 403, reader["token"], "GET", "/v1/changes")
    for token, may in ((feed, True), (reader, False)):
        code, said = await stage.command("changes", token=token["token"])
        stage.claim("N27", "the same holds at a node's own port", (code == 0) == may == (wallet in said), said[-300:])
    for request in (
        ("GET", f"/v1/accounts/{wallet}"),
        ("GET", f"/v1/accounts/{wallet}/entries"),
        ("GET", "/v1/audit"),
        ("GET", "/v1/tokens"),
        ("POST", "/v1/transfers", {"from": wallet, "to": other, "amount": 1}),
        ("POST", "/v1/accounts/batch", {"currency": "PNY", "ids": ["7"]}),
    ):
        await claim_status("the scope `feed` allows nothing else", 403, feed["token"], *request)
    await claim_status("a feed's token cannot be narrowed", 400, stage.token, "POST", "/v1/tokens", {"name": "x", "scopes": ["feed", "pay"], "payers": [wallet]})
    cursor = (await stage.order("GET", "/v1/changes?prefix=0"))["cursor"]
    altered = [cursor[:at] + ("B" if cursor[at] == "A" else "A") + cursor[at + 1 :] for at in range(0, len(cursor) - 1, 3)]
    malformed = ("limit=0", "limit=10001", "prefix=2", f"prefix={'0' * 65}", "wait_ms=-1", "since=1", f"prefix=1&cursor={cursor}", f"cursor={cursor}")
    for query in (*malformed, *(f"prefix=0&cursor={text}" for text in (*altered, cursor[:-2], cursor + "AA"))):
        await claim_status("a malformed request or an altered cursor is refused", 400, feed["token"], "GET", f"/v1/changes?{query}")
    chain = Chain(stage.api_for(stage.nodes, feed["token"]))
    await chain.drain()
    waiting = asyncio.create_task(chain.api.call("scene", "GET", f"/v1/changes?cursor={chain.cursors[-1]}&wait_ms=15000", patience=20))
    await sleep(0.5)
    await stage.order("DELETE", f"/v1/tokens/{feed['id']}")
    await sleep(3)
    await stage.pay(wallet, other, 1)
    status, reply = await waiting
    stage.claim("N9 N27", "a request that waits gets no event from 3 s after its token's revocation", status != 200 or not reply["events"], [status, reply])
    await claim_status("a revoked token gets no page", 401, feed["token"], "GET", "/v1/changes")


async def feed_through_restores(stage: Stage) -> None:
    """Twice, a cluster goes on after its backup, and is lost. Cursors from before the backup go on, and later ones are refused."""
    await stage.found(4, init=SHORT_LEASE)
    callers, chains, beyond = await stage.callers(), consumers(stage), []
    for generation in range(2):
        async with following(chains), stage.rush(callers):
            await sleep(8)
        await sleep(1)  # for attempts that hung up
        name, doomed = (await back_up(stage))["name"], stage.api_for(stage.nodes)
        doomed.writer = Doomed(stage.writer)
        late = [chain.fork(len(chain.cursors) - 1, doomed) for chain in chains]
        with stage.fault("disaster", "all", stage.nodes):
            async with stage.rush(callers, doomed):
                await sleep(4)
            await asyncio.gather(*(chain.drain() for chain in late))
            await stage.await_archive()
            await stage.kill(*stage.nodes)
            callers[1].changes.clear()  # the judge takes a version that a caller names for one that the account has had
            await replace(stage, name, stage.archive, f"successor-{generation}", 3 + 2 * generation)
        doomed = stage.api_for(stage.nodes)
        doomed.writer = Doomed(stage.writer)
        for chain in (beyond := beyond + late):
            chain.api = doomed
            status = await chain.drain()
            stage.claim("N28", "a cursor from beyond a cut is lost", status == 410, [chain.name, status])
        for chain in chains:
            chain.api = stage.api
    async with following(chains), stage.rush(callers):
        await sleep(5)
    await read_to_the_end(stage, chains, "N26 N28")


async def feed_from_before_the_upgrade(stage: Stage) -> None:
    if not stage.older:
        raise Unstaged("it needs --older")
    newer, stage.binary = stage.binary, str(stage.older)
    nodes = await stage.found(4)
    stage.binary = newer
    async with stage.rush(await stage.callers()):
        await sleep(10)
        for node in nodes:
            await stage.kill(node)
            node.command[0] = newer
            await stage.start(node)
            await sleep(2)
        status, reply = await stage.ask("GET", "/v1/changes")
        had_feed = (await stage.order("GET", "/v1/status"))["format"] >= 4
        stage.claim("N29", "there is a feed only from format 4 on", status == (200 if had_feed else 409), reply)
        chains = consumers(stage)
        async with following(chains):
            await stage.must("upgrade", "--timeout", "30s")

            async def is_in_force() -> bool:
                return bool((await stage.ask("GET", "/v1/changes?cursor=now"))[1].get("complete_until"))

            await until("every shard had a feed", is_in_force)
            if not had_feed:  # the judge then excuses what the earlier formats did not record
                stage.writer.write("upgraded", at=time.time())
            await stage.kill(nodes[0])
            await stage.start(nodes[0])
            await sleep(20)
    await read_to_the_end(stage, chains, "N26 N29")
    code, said = await stage.command("changes")
    printed = {json.loads(line)["id"] for line in said.splitlines() if line.startswith("{")}
    paged = {event["id"] for line in stage.lines()["changes"] if line["status"] == 200 for event in line["reply"]["events"]}
    stage.claim("N24 N29", "the command line prints the same events", code == 0 and paged <= printed, sorted(paged - printed)[:5])


SCENES = [
    feed_in_a_storm,
    feed_through_handoffs,
    feed_through_power_cuts,
    feed_beside_a_dead_shard,
    feed_needs_its_scope,
    feed_through_restores,
    feed_from_before_the_upgrade,
]
