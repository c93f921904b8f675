"""A ledger answers about money only under a lease from its fence, so it never serves beside its replacement."""

import asyncio
import json
import os
import shutil
import time
from asyncio import sleep
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, contextmanager
from pathlib import Path

from faults.node import Node
from recorder.clients import Clients
from scenes.restores import Doomed, back_up, cluster_of
from scenes.stage import RATE, Stage, Unstaged, within

LEASE = 8  # seconds
MONEY = ("transfer", "hold", "release", "freeze", "open", "read", "page", "look_up", "audit")
ANSWERS = (200, 201, 204, 404, 422)
RENEWAL_TIMEOUT = 10  # seconds. The documents say only that payments go on once a node can read the fence


def calls(stage: Stage, since: float, until: float = float("inf"), doomed: bool = False) -> list[dict]:
    """The recorded calls about money that lay wholly between those times."""
    lines = stage.lines()
    about_money = [line for line in lines["doomed"] if line["was"] in MONEY] if doomed else [line for kind in MONEY for line in lines[kind]]
    return [line for line in about_money if since < line["start"] and line["end"] < until]


def claim_refused(stage: Stage, promises: str, text: str, lines: list[dict]) -> None:
    if not any(line["status"] for line in lines):
        raise Unstaged(f"only silence showed that {text}")
    for line in lines:
        stage.claim(promises, text, line["status"] not in ANSWERS, line)


@contextmanager
def without_fence(stage: Stage, only: Node | None = None) -> Iterator[None]:
    """Shuts every node out of a fence that is kept apart, or only one. The operator, who is root, still reaches it."""
    fence = stage.archive.with_name("fence")
    with stage.fault("lose_fence", "all", []):
        if only:
            os.chown(fence, only.uid, -1)
        fence.chmod(0o077 if only else 0)
        yield
        fence.chmod(0o777)


@contextmanager
def reserved_for(nodes: list[Node], folder: Path) -> Iterator[None]:
    """Shuts all other nodes out of the folder. These must not have started yet."""
    for node in nodes:
        node.group = nodes[0].uid
    os.chown(folder, 0, nodes[0].uid)
    folder.chmod(0o770)
    yield
    folder.chmod(0o777)


async def claim_finding(stage: Stage, code: str, seconds: float) -> None:
    async def is_found() -> bool:
        return code in await stage.listing("findings", outage=True)

    stage.claim("N2 D24", f"status says `{code}`", await within(seconds, is_found), await stage.listing("findings", outage=True))


async def lease_runs_out(stage: Stage) -> None:
    """The fence is in the archive, which is lost three times: in calm, while one node restarts, and while all do."""
    nodes = await stage.found(4, init=["--lease", f"{LEASE}s"])
    ended = []
    async with stage.rush(await stage.callers()):
        for restarts in (0, 1, 4):
            await sleep(3)
            with stage.without_archive():
                lost = time.time()
                await claim_finding(stage, "lease_ending", LEASE - 2)
                await stage.kill(*nodes[:restarts])
                await stage.start(*nodes[:restarts])
                await sleep(lost + LEASE + 8 - time.time())
                await claim_finding(stage, "no_lease", 1)
                ended.append((lost + LEASE, time.time()))
            back = time.time()
            serves = await stage.await_service()
            stage.claim("N2", "payments go on once the fence is back", serves and time.time() < back + RENEWAL_TIMEOUT, time.time() - back)
    for since, until in ended:
        claim_refused(stage, "N1 N2", "nothing about money is answered without a lease", calls(stage, since, until))


async def lease_is_kept(stage: Stage) -> None:
    """None of these may stop payments: a long outage of the archive alone, a leader that cannot read the fence, and restarts within a lease."""
    nodes = await stage.found(3, init=["--lease", f"{LEASE}s"], fence_apart=True)

    async def claim_service(text: str, seconds: float) -> None:
        async with stage.served("G16 N2", text, stage.world.wallets[-2:], nodes, 2):
            await sleep(seconds)

    with stage.without_archive():
        await claim_service("an outage of the archive ends no lease from a third place", LEASE + 3)
    with without_fence(stage, only=(await stage.holders(""))[0]):
        await claim_service("a leader that cannot read the fence shares another node's lease", LEASE + 3)
    await stage.must("fence", "--archive", stage.archive, "--lease", "1m")
    await sleep(3)
    with without_fence(stage):
        await stage.kill(*nodes)
        await stage.start(*nodes)
        await sleep(5)
        await claim_service("a restart keeps a lease, at the length that the operator has set", LEASE)


async def replace_beside(stage: Stage, fate: Callable[[Stage, list[Node]], AbstractAsyncContextManager]) -> None:
    """The old nodes can read neither their fence nor their archive, and callers keep on at them. Their `fate` lasts until the replacement serves."""
    old = await stage.found(3, init=["--lease", f"{LEASE}s"], fence_apart=True)
    callers = await stage.callers()
    async with stage.rush(callers):
        await sleep(5)
    await sleep(1)  # for attempts that hung up
    name, archive, doomed = (await back_up(stage))["name"], stage.archive, stage.api_for(old)
    doomed.writer = Doomed(stage.writer)
    new = stage.make_nodes(3, place="successor", fence_apart=True)
    with without_fence(stage), reserved_for(new, archive):
        async with stage.repeating(Clients(doomed, stage.world).act, RATE):
            stage.nodes, stage.api, stage.archive = new, stage.api_for(new), new[0].archive
            began = time.time()
            async with stage.rush(callers):
                async with fate(stage, old):
                    await stage.must("init", *new[0].where, "--restore", name, "--from", archive, "--judge-afresh", "--replace", await cluster_of(stage, archive))
                    started = time.time()
                    await stage.start(*new)
                    stage.claim("N1", "a replacement serves once the old leases have ended", await stage.await_service(), name)
                    await sleep(1)
                await sleep(6)
        if any([await stage.has_stopped(node, 0) for node in old]):
            raise Unstaged("an old node learnt of its replacement")
    first = min((line["end"] for line in calls(stage, began) if line["status"] in ANSWERS), default=time.time())
    stage.claim("N1", "a replacement waits for the lease and a tenth more", first - started >= 1.1 * LEASE, first - started)
    claim_refused(stage, "B9 G23 N1", "the old cluster answers nothing once its replacement has", calls(stage, first, doomed=True))
    for node in old:
        stage.claim("G23", "an old node that sees the fence stops", await stage.has_stopped(node, 40), node.name)


async def replacement_beside_a_cut_off_cluster(stage: Stage) -> None:
    @asynccontextmanager
    async def running(*_: object) -> AsyncIterator[None]:
        yield

    await replace_beside(stage, running)


async def replacement_beside_a_paused_cluster(stage: Stage) -> None:
    """It wakes with requests waiting, and with wall clocks by which no time has passed."""

    @asynccontextmanager
    async def paused(stage: Stage, old: list[Node]) -> AsyncIterator[None]:
        with stage.pausing(*old):
            since = time.time()
            yield
            for node in old:
                node.set_clock(since - time.time())

    await replace_beside(stage, paused)


def switched_off(reboot: bool) -> Callable[[Stage, list[Node]], AbstractAsyncContextManager]:
    """The old nodes start again with wall clocks by which no time has passed."""

    @asynccontextmanager
    async def fate(stage: Stage, old: list[Node]) -> AsyncIterator[None]:
        await stage.kill(*old, reboot=reboot)
        since = time.time()
        yield
        for node in old:
            node.set_clock(since - time.time())
        await stage.start(*old)

    return fate


async def replacement_beside_a_restarted_cluster(stage: Stage) -> None:
    await replace_beside(stage, switched_off(reboot=False))


async def replacement_beside_a_rebooted_cluster(stage: Stage) -> None:
    await replace_beside(stage, switched_off(reboot=True))


async def rival_replacements(stage: Stage) -> None:
    """One restore cannot find the fence. Then three race for it, each from its own copy of the archive."""
    old = await stage.found(3, init=["--lease", "2s"], fence_apart=True)
    async with stage.load():
        await sleep(3)
    await sleep(1)  # for attempts that hung up
    name, cluster, fence = (await back_up(stage))["name"], await cluster_of(stage, stage.archive), stage.archive.with_name("fence")
    await stage.kill(*old)
    blind, *rivals = (stage.make_nodes(3, place=f"rival-{n}") for n in range(4))

    async def restore(first: Node) -> tuple[int, str]:
        copy = shutil.copytree(old[0].archive, first.archive.with_name("copy"))
        return await stage.command("init", *first.where, "--restore", name, "--from", copy, "--judge-afresh", "--replace", cluster)

    aside = fence.rename(fence.with_name("aside"))
    code, said = await restore(blind[0])
    stage.claim("N1", "a restore that cannot close the fence is refused", code and "--without-fence" in said, said)
    aside.rename(fence)
    results = await asyncio.gather(*(restore(nodes[0]) for nodes in rivals))
    founded = [nodes for nodes, (code, _) in zip(rivals, results) if not code]
    stage.claim("B9 D26 N1", "of several replacements exactly one is founded", len(founded) == 1, results)
    stage.nodes = founded[0] if founded else old
    stage.api = stage.api_for(stage.nodes)


async def lease_shortened_before_a_salvage(stage: Stage) -> None:
    """Nobody declares the lost nodes stopped, and the healthy shard serves while their long lease runs out."""
    long_lease = 60  # seconds
    healthy, harmed = await stage.found_two_shards_apart(init=["--lease", f"{long_lease}s"])
    accounts, archive = await stage.accounts("0", 2), stage.archive
    stage.is_closed = True  # the scenes of salvages judge the books
    await stage.kill(*harmed[:2])
    await stage.must("fence", "--archive", archive, "--lease", f"{LEASE}s")
    async with stage.served("N2", "a healthy shard serves while the lease is shortened", accounts, healthy, 2):
        await sleep(1.1 * long_lease + RENEWAL_TIMEOUT)
    halted = time.time()
    code, said = await stage.command("salvage", "--json", "--lost", ",".join(node.name for node in harmed[:2]))
    if code:
        raise Unstaged(f"the salvage failed: {said}")
    name, cluster = json.JSONDecoder().raw_decode(said, said.index("{"))[0]["name"], await cluster_of(stage, archive)
    await stage.kill(*healthy, harmed[2])
    new = stage.make_nodes(3, place="successor")
    stage.nodes, stage.api, stage.archive = new, stage.api_for(new), new[0].archive
    await stage.must("init", *new[0].where, "--restore", name, "--from", archive, "--judge-afresh", "--replace", cluster)
    await stage.start(*new)

    async def serves() -> bool:
        return (await stage.api.read(accounts[0]))[0] == 200

    is_back, stop = await within(2 * long_lease, serves), time.time() - halted
    print(f"the healthy shard stopped for {stop:.1f} s", flush=True)
    stage.claim("N2", "the stop lasts for the short lease, and not for the long one", is_back and LEASE < stop < long_lease, stop)


SCENES = [lease_runs_out, lease_is_kept, lease_shortened_before_a_salvage, replacement_beside_a_cut_off_cluster, replacement_beside_a_paused_cluster]
SCENES += [replacement_beside_a_restarted_cluster, replacement_beside_a_rebooted_cluster, rival_replacements]
