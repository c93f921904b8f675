"""Payments with rules race through handoffs, faults, a restore and salvages. judge/rules.py replays them."""

import time
from asyncio import sleep
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial

from faults.node import Node
from ids import new_key
from judge.lifetimes import seconds
from recorder.api import Api, each, insist
from recorder.commuters import Apart, Commuters
from recorder.feed import Chain, following
from recorder.shoppers import Shoppers
from scenes.restores import SHORT_LEASE, back_up, replace
from scenes.salvages import Salvage, leave_a_lagging_replica
from scenes.stage import Stage
from scenes.storms import Batching, storm

RATE = 25  # actions a second, of about three payments each


def doors(stage: Stage, nodes: list[Node] | None = None) -> list[Api]:
    return [kind(stage.api_for(nodes or stage.nodes).cluster, Apart(stage.writer), stage.rng) for kind in (Api, Batching)]


@asynccontextmanager
async def commuting(stage: Stage, kind: type[Commuters] = Commuters) -> AsyncIterator[None]:
    """Commuters and a consumer, beside the other callers and an operator who splits and merges. All books are read afterwards."""
    commuters = kind(doors(stage), stage.rng, rivals=True)
    await commuters.open()
    chain = Chain(commuters.api, limits=(100, 1000))
    async with stage.rush(await stage.callers(), rate=20), following([chain]), stage.repeating(commuters.act, RATE):
        yield
    await stage.close_books()
    if stage.lines()["closed"]:
        await commuters.close_books()
        await chain.drain()


async def rules_through_handoffs(stage: Stage, kind: type[Commuters] = Commuters) -> None:
    nodes = await stage.found(5)
    async with commuting(stage, kind):
        for node in nodes:
            await sleep(4)
            with stage.pausing(stage.rng.choice(nodes)):
                await sleep(3)
            await stage.kill(node)
            await sleep(1)
            await (stage.wipe_and_restart if node is nodes[-1] else stage.start)(node)
        await sleep(4)


async def rules_in_a_storm(stage: Stage, kind: type[Commuters] = Commuters) -> None:
    await stage.found(5)
    async with commuting(stage, kind):
        await sleep(5)
        await storm(stage)
        await sleep(5)


async def go_on(stage: Stage, commuters: Commuters, backup: str, **cut) -> None:
    """The cluster is replaced, and new payments race the retries of those that may have been lost."""
    for node in stage.nodes:
        if node.process:
            await node.end()
    commuters.api.writer.write("cut", until=time.time(), **cut)
    await replace(stage, backup, stage.archive, "successor", 4)
    await stage.must("resume")
    commuters.apis = doors(stage)
    await commuters.open_all()
    async with stage.repeating(commuters.act, RATE):
        await sleep(6)
    await commuters.close_books()
    audit = await stage.order("GET", "/v1/audit")
    stage.claim("G5", "the books balance", all(total["balanced"] and not total["in_flight"] for total in audit["currencies"]), audit)


async def commuters_alone(stage: Stage, kind: type[Commuters] = Commuters) -> Commuters:
    stage.is_closed = True  # the judges of a ledger that loses nothing do not apply
    commuters = kind(doors(stage), stage.rng, rivals=False)
    await commuters.open()
    return commuters


async def rules_through_a_restore(stage: Stage, kind: type[Commuters] = Commuters) -> None:
    """The backup is taken under load, just after a merge."""
    await stage.found(4, init=SHORT_LEASE)
    commuters = await commuters_alone(stage, kind)
    async with stage.repeating(commuters.act, RATE):
        await stage.split_to(2)
        await sleep(12)
        await stage.merge("01")
        backup = await back_up(stage)
        await sleep(5)
    await go_on(stage, commuters, backup["name"], windows=[("", backup["start"])], rebuilt=[], losses=[])


async def salvage_and_go_on(stage: Stage, commuters: Commuters, lost: list[Node]) -> None:
    salvage = Salvage(stage)
    await salvage.run(lost, at_most="1")
    report = salvage.report
    windows = [(one["prefix"].rstrip("*"), seconds(one["since"])) for one in report["exposed"]]
    keys = {name: [payment["key"] for payment in report[name]] for name in ("rebuilt", "losses")}
    await go_on(stage, commuters, report["name"], windows=windows, report=report, **keys)


async def rules_salvaged_from_a_lagging_replica(stage: Stage, kind: type[Commuters] = Commuters) -> None:
    healthy, harmed = await stage.found_two_shards_apart(init=SHORT_LEASE)
    commuters = await commuters_alone(stage, kind)
    async with stage.repeating(commuters.act, 2 * RATE):
        await sleep(15)
        commuters.apis = doors(stage, healthy)[:1]  # so that no call waits for the node that is cut off
        await leave_a_lagging_replica(stage, harmed)
    await salvage_and_go_on(stage, commuters, harmed[:2])


async def rules_salvaged_from_the_archive(stage: Stage, kind: type[Commuters] = Commuters) -> None:
    _, harmed = await stage.found_two_shards_apart(init=SHORT_LEASE)
    commuters = await commuters_alone(stage, kind)
    async with stage.repeating(commuters.act, 2 * RATE):
        await sleep(10)
        await back_up(stage)
        await sleep(12)
        await stage.kill(*harmed)
    await salvage_and_go_on(stage, commuters, harmed)


async def rules_at_their_limits(stage: Stage) -> None:
    """Too many names and too many refunds race, in two waves. In between, the shard splits, its keys are forgotten and every node restarts."""
    nodes = await stage.found(3)
    commuters = await commuters_alone(stage)
    api, rider, merchant, codes = commuters.api, commuters.riders[0], commuters.merchants[0], Counter()
    await insist(partial(api.transfer, payment := new_key(stage.rng), rider, merchant, 2000))

    async def send(terms: dict) -> None:
        parties = (rider, merchant) if "cap" in terms else (merchant, rider)
        reply = await insist(partial(api.transfer, new_key(stage.rng), *parties, 1, terms=terms, patience=7))
        codes[next(iter(terms)), reply and reply.get("code", "paid")] += 1

    for wave in range(2):
        caps = [{"cap": {"name": f"{wave}-{n}", "period": 2**53 - 1, "max": 2**53 - 1}} for n in range(10)]
        await each(caps + [{"partial": True, "refund_of": payment}] * 520, send)
        await stage.split_to(wave + 1)
        await stage.await_archive()
        await sleep(4)
        await stage.kill(*nodes)
        await stage.start(*nodes)
    due = {("cap", "paid"): 16, ("cap", "too_many_caps"): 4, ("partial", "paid"): 1000, ("partial", "too_many_refunds"): 40}
    stage.claim("N51", "an account has 16 names, and a payment 1,000 refunds", codes == due, str(codes))
    await stage.await_service()
    for scopes, limits, account, expected in (
        (["pay"], {}, rider, 403),
        (["freeze"], {}, rider, 403),
        (["pay", "freeze"], {"max_amount": 10**9}, rider, 403),
        (["pay", "freeze"], {"payers": [merchant]}, rider, 403),
        (["pay", "freeze"], {"payees": [rider]}, rider, 403),
        (["admin"], {}, commuters.reserve, 400),
        (["pay", "freeze"], {}, rider, 201),
    ):
        headers = {"Authorization": f"Bearer {(await stage.make_token(*scopes, **limits))['token']}", "Idempotency-Key": new_key(stage.rng)}
        await sleep(1)
        status, reply = await stage.ask("POST", f"/v1/accounts/{account}/close", {"sweep_to": merchant}, headers=headers)
        stage.claim("G18 N51", "a closing needs a token that allows it, and closes no reserve", status == expected, [scopes, limits, reply])


def with_pockets(scene: Callable) -> Callable:
    played = partial(scene, kind=Shoppers)
    played.__name__ = scene.__name__.replace("rules", "pockets")
    return played


RACES = [rules_through_handoffs, rules_in_a_storm, rules_through_a_restore, rules_salvaged_from_a_lagging_replica, rules_salvaged_from_the_archive]
SCENES = [rules_at_their_limits, *RACES, *map(with_pockets, RACES)]
