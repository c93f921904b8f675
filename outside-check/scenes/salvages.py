"""A shard loses its majority for good under load, and is salvaged as docs/guides/salvage.md says. judge/salvage.py judges the books."""

import json
import time
from asyncio import gather, sleep
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import record
from faults import network
from faults.node import Node
from ids import bits_of, new_key
from judge.lifetimes import seconds
from recorder.api import each, insist
from recorder.closing import await_credits, read_whole_statement
from recorder.feed import Chain, following
from scenes.feeds import consumers
from scenes.leases import ANSWERS, calls
from scenes.restores import SHORT_LEASE, back_up, replace
from scenes.stage import RATE, WAIT, Stage, Unstaged

AHEAD = 1800  # seconds, which is less than the holds last


class Salvage:
    """Callers and consumers that go on until the cluster has halted, and the steps that follow."""

    def __init__(self, stage: Stage, with_feed: bool = True) -> None:
        """judge/feed.py compares dates with the callers' clock, so a scene with wrong clocks has no consumers."""
        self.stage, self.with_feed, self.holds, self.report = stage, with_feed, [], None
        stage.is_closed = True  # the judges of a ledger that loses nothing do not apply

    @asynccontextmanager
    async def under_load(self) -> AsyncIterator[None]:
        stage = self.stage
        self.holders = await stage.accounts("", 100)
        (clients, cards), self.chains = await stage.callers(), consumers(stage) if self.with_feed else []
        async with following(self.chains), stage.repeating(clients.act, 2 * RATE), stage.repeating(cards.act, RATE / 2), stage.repeating(self.hold, 10):
            await sleep(10)
            yield

    async def hold(self) -> None:
        """A hold that outlasts the scene, unless it is released."""
        api, rng = self.stage.api, self.stage.rng
        key, account, released = new_key(rng), rng.choice(self.holders), rng.random() < 0.5
        if (await api.hold(key, account, 100, 3600))[0] == 201 and (not released or (await api.release(account, key))[0] == 204):
            self.holds.append({"key": key, "account": account, "released": released, "confirmed": time.time()})

    async def claim_refused(self, text: str, *names: str) -> None:
        stage = self.stage
        code, said = await stage.command("salvage", "--lost", ",".join(names))
        payer, payee = [account for account in self.holders if bits_of(account).startswith("0")][:2]
        key = new_key(stage.rng)
        paid = await insist(lambda: stage.api.transfer(key, payer, payee, 1, node=stage.door()))
        stage.claim("N33", f"a salvage is refused, and stops nothing, if {text}", code and paid, said)

    async def run(self, lost: list[Node], at_most: str = "", token: str | None = None) -> None:
        stage = self.stage
        code, said = await stage.command("salvage", "--json", "--lost", ",".join(node.name for node in lost), token=token)
        stage.claim("N33", "a cluster that has lost a majority can be salvaged", code == 0, said[-1000:])
        if code:
            raise Unstaged("the salvage failed")
        self.report, self.ended = json.JSONDecoder().raw_decode(said, said.index("{"))[0], time.time()
        exposed = self.report["exposed"]
        print(exposed, len(self.report["rebuilt"]), "rebuilt", self.report["currencies"], flush=True)
        stage.claim("N30", "only what lost its majority is exposed", all(one["prefix"].startswith(at_most) for one in exposed), exposed)
        await sleep(1)

    async def read_books(self) -> None:
        api = self.stage.api
        accounts = {line["account"] for line in self.stage.lines()["open"]} | {self.stage.reserve}
        accounts |= {currency["loss_account"] for currency in self.report["currencies"]}
        await each(sorted(accounts), lambda account: insist(lambda: api.read(account, last=True), (200, 404)))
        await each(sorted(accounts), lambda account: read_whole_statement(api, account))

    async def restore(self) -> None:
        stage, report = self.stage, self.report
        for line in calls(stage, self.ended):
            stage.claim("N32", "the old cluster answers nothing about money after a salvage", line["status"] not in ANSWERS, line)
        for node in stage.nodes:
            if node.process:
                await node.end()
        stage.writer.write("salvage", report=report, until=time.time())
        await replace(stage, report["name"], stage.archive, "successor", 4)
        await stage.must("resume")
        api, audit = stage.api, await stage.order("GET", "/v1/audit")
        stage.claim("N31", "the books balance, with no credit in flight", all(total["balanced"] and not total["in_flight"] for total in audit["currencies"]), audit)
        await self.read_books()
        lines, resent = stage.lines(), time.time()
        for hold in self.holds:
            capture, terms = (new_key(stage.rng), hold["account"], stage.world.wallets[0], 50), {"hold": hold["key"]}
            stage.writer.write("capture", **hold, reply=await insist(lambda: api.transfer(*capture, terms=terms)))
        sent = {record.contents(line): line for line in sorted(lines["transfer"] + lines["hold"], key=lambda line: line["start"])}
        await each(sent.values(), lambda line: insist(lambda: api.resend(line), tries=120), at_once=16)
        await await_credits(api)
        await self.read_books()
        stage.writer.write("resent", at=resent)
        if self.with_feed:
            await self.follow_on()

    async def follow_on(self) -> None:
        stage, api = self.stage, self.stage.api
        exposed = [one["prefix"].rstrip("*") for one in self.report["exposed"]]
        for chain in self.chains:
            chain.api = api
        for chain in [*self.chains, *(chain.fork(stage.rng.randrange(len(chain.cursors))) for chain in self.chains), Chain(api)]:
            may_be_lost = chain.cursors[-1] and any(prefix.startswith(chain.prefix) or chain.prefix.startswith(prefix) for prefix in exposed)
            status = await chain.drain()
            stage.claim("N28", "a cursor goes on, unless it has read an exposed range", status == 200 or status == 410 and may_be_lost, [chain.name, status])


def logged(nodes: list[Node], event: str) -> int:
    return sum(Path(node.log).read_text().count(f'event="{event}"') for node in nodes)


async def await_event(nodes: list[Node], event: str) -> None:
    deadline = time.time() + WAIT
    while not logged(nodes, event):
        if time.time() > deadline:
            raise Unstaged(f"no node logged `{event}`")
        await sleep(0.005)


async def salvage_of_two_replicas(stage: Stage) -> None:
    """The operator first makes each mistake. Afterwards the survivors restart, and the lost nodes return on their disks."""
    healthy, harmed = await stage.found_two_shards_apart(init=SHORT_LEASE)
    salvage, lost = Salvage(stage), [node.name for node in harmed[:2]]
    async with salvage.under_load():
        await salvage.claim_refused("no shard has lost its majority", *lost)
        await stage.kill(*harmed[:2])
        await gather(
            salvage.claim_refused("a node is unknown", *lost, "n99"),
            salvage.claim_refused("a named node runs with its disk", *lost, harmed[2].name),
            salvage.claim_refused("a silent node is left out", lost[0]),
        )
        await salvage.run(harmed[:2], at_most="1")
        await stage.kill(*healthy, harmed[2])
        await stage.start(*harmed[:2])
        await sleep(3)
        await stage.start(*healthy, harmed[2])
        await sleep(4)
    await salvage.restore()


async def leave_a_lagging_replica(stage: Stage, harmed: list[Node]) -> None:
    with stage.cutting(network.between(harmed[2:], stage.nodes)):
        await sleep(3)
        with stage.without_archive():
            await sleep(3)
            await stage.kill(*harmed[:2])
    await sleep(2)


async def salvage_from_a_lagging_replica(stage: Stage) -> None:
    """The survivor and the archive miss the shard's last seconds, so payments must be rebuilt from their credits."""
    _, harmed = await stage.found_two_shards_apart(init=SHORT_LEASE)
    salvage = Salvage(stage)
    async with salvage.under_load():
        await leave_a_lagging_replica(stage, harmed)
        await salvage.run(harmed[:2], at_most="1")
    await salvage.restore()


def set_clocks(stage: Stage, error: float) -> None:
    with stage.fault("clocks_ahead" if error else "clocks_set_right", "all", stage.nodes):
        for node in stage.nodes:
            node.set_clock(error, shared=True)


def claim_windows(salvage: Salvage, harmed_from: float) -> None:
    exposed = salvage.report["exposed"]
    in_time = exposed and all(seconds(one["since"]) <= harmed_from for one in exposed)
    salvage.stage.claim("N48", "by the callers' clock, each window starts before anything was lost", in_time, [harmed_from, exposed])


async def salvage_while_clocks_are_ahead(stage: Stage) -> None:
    """The survivor's last records have dates that are yet to come."""
    _, harmed = await stage.found_two_shards_apart(init=SHORT_LEASE)
    salvage = Salvage(stage, with_feed=False)
    async with salvage.under_load():
        set_clocks(stage, AHEAD)
        await sleep(8)
        harmed_from = time.time()
        await leave_a_lagging_replica(stage, harmed)
        await salvage.run(harmed[:2], at_most="1")
    claim_windows(salvage, harmed_from)
    await salvage.restore()


async def salvage_after_the_dates_stepped_back(stage: Stage) -> None:
    """The only copy is a backup whose dates are later than those of all history since. The dates take ten minutes to follow the clocks back."""
    _, harmed = await stage.found_two_shards_apart(init=SHORT_LEASE)
    async with stage.load():
        set_clocks(stage, AHEAD)
        await sleep(8)
        await back_up(stage)
    set_clocks(stage, 0)
    await sleep(610)
    [account] = await stage.accounts("1", 1)
    if seconds((await stage.order("GET", f"/v1/accounts/{account}/entries"))["entries"][0]["time"]) > time.time() + 1:
        raise Unstaged("the dates did not step back")
    salvage = Salvage(stage, with_feed=False)
    async with salvage.under_load():
        early = list(salvage.holds)
        await sleep(20)  # for those holds to reach the archive
        harmed_from = time.time()
        await stage.kill(*harmed)
        await salvage.run(harmed, at_most="1")
    claim_windows(salvage, harmed_from)
    await salvage.restore()
    for line in stage.lines()["capture"][: len(early)]:
        is_kept = line["reply"] and line["reply"].get("code") == ("hold_not_open" if line["released"] else None)
        stage.claim("N48", "an archived hold or release is kept, whatever its file's date", is_kept, line)


async def salvage_of_three_replicas(stage: Stage) -> None:
    _, harmed = await stage.found_two_shards_apart(init=SHORT_LEASE)
    salvage = Salvage(stage)
    async with salvage.under_load():
        await back_up(stage)
        await sleep(12)
        await stage.kill(*harmed)
        await salvage.run(harmed, at_most="1")
    await salvage.restore()


async def salvage_of_the_first_shard(stage: Stage) -> None:
    """That shard holds the tokens. The command is interrupted once the nodes have halted, and one of those restarts."""
    harmed, healthy = await stage.found_two_shards_apart(init=SHORT_LEASE)
    kept, revoked = await stage.make_token("read"), await stage.make_token("read")
    await stage.order("DELETE", f"/v1/tokens/{revoked['id']}")
    salvage = Salvage(stage)
    async with salvage.under_load():
        await stage.kill(*harmed[:2])
        account = next(account for account in salvage.holders if bits_of(account).startswith("1"))
        harmed[2].flag("drag").touch()
        first = stage.launch("salvage", "--lost", ",".join(node.name for node in harmed[:2]))
        await await_event(healthy, "halted")
        first.kill()
        if (await stage.finish(first))[0] == 0:
            raise Unstaged("the salvage had ended before it was interrupted")
        harmed[2].flag("drag").unlink()
        await stage.kill(healthy[0])
        await stage.start(healthy[0])
        await salvage.run(harmed[:2], at_most="0", token=stage.secret)
    await salvage.restore()
    for token, expected in ((kept, 200), (revoked, 401)):
        status, _ = await stage.api_for(stage.nodes, token["token"]).call("scene", "GET", f"/v1/accounts/{account}")
        stage.claim("G19 N30", "a token and a revocation outlast a salvage", status == expected, [status, expected])


async def salvage_in_a_handoff(stage: Stage, verb: str, harmed_prefix: str) -> None:
    """The lone shard splits, or shard 1 merges into shard 0, on slow disks. The other nodes run in short steps, and two nodes die once the moving range refuses a read."""
    nodes = await stage.found(6, first=3, init=SHORT_LEASE)
    await stage.start(*nodes[3:])
    await stage.await_nodes(6)
    if prefix := "1" * (verb == "merge"):
        await stage.split_apart()
    givers = await stage.holders(prefix)
    others = [node for node in nodes if node not in givers]
    salvage = Salvage(stage)
    async with salvage.under_load():
        lost = (await stage.holders(harmed_prefix))[:2]
        moving, done = next(account for account in salvage.holders if bits_of(account).startswith("11")), logged(stage.nodes, verb)
        with stage.dragging():
            await stage.order("POST", f"/v1/shards/{verb}", {"prefix": prefix}, at=givers[0])
            while True:
                for node in others:
                    node.pause()
                await sleep(0.1)
                if (await stage.api.read(moving, node=givers[0].name, patience=0.4))[0] != 200:
                    break
                for node in others:
                    node.resume()
                if logged(stage.nodes, verb) > done:
                    raise Unstaged("the handoff ended before a read met its seal")
                await sleep(0.03)
            await stage.kill(*lost)
            for node in set(others) - set(lost):
                node.resume()
        await sleep(stage.rng.choice((0, 3)))
        if (await stage.command("audit", "--timeout", "3s"))[0] == 0:
            print("the handoff ended without them, so two of the taker's nodes die too", flush=True)
            await stage.kill(*others[:2])
            lost += others[:2]
        await salvage.run(lost, token=stage.secret)  # there may be no majority left to check a token
    await salvage.restore()


async def salvage_in_a_split(stage: Stage) -> None:
    await salvage_in_a_handoff(stage, "split", "")


async def salvage_of_a_merges_giver(stage: Stage) -> None:
    await salvage_in_a_handoff(stage, "merge", "1")


async def salvage_of_a_merges_taker(stage: Stage) -> None:
    await salvage_in_a_handoff(stage, "merge", "0")


SCENES = [
    salvage_of_two_replicas,
    salvage_from_a_lagging_replica,
    salvage_while_clocks_are_ahead,
    salvage_after_the_dates_stepped_back,
    salvage_of_three_replicas,
    salvage_of_the_first_shard,
    salvage_in_a_split,
    salvage_of_a_merges_giver,
    salvage_of_a_merges_taker,
]
