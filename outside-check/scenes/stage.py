"""A secured cluster that a scene builds node by node, and the steps that scenes share.

A claim names the promises that it tests by their numbers in journal/verification/promises.md.
"""

import asyncio
import os
import re
import shutil
import subprocess
import time
from asyncio import sleep
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, nullcontext
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import record
from faults import network
from faults.episodes import Episodes
from faults.node import Node
from ids import bits_of, new_account, new_key
from recorder.api import Api, each, insist, open_loop
from recorder.cards import Cards
from recorder.clients import Clients
from recorder.closing import read_books
from recorder.opening import SUPPLY, WALLET, World
from recorder.steward import Steward

CURRENCY = "PNY"
WAIT = 60  # seconds for a step of the set-up, or for the books. This only ends the wait
RATE = 40  # client actions a second, beside what the scene itself asks


class Unstaged(Exception):
    """The scene could not bring about its fault, so it has no verdict."""


async def within(seconds, condition):
    """The first true result of `await condition()`, or None."""
    deadline = time.time() + seconds
    while not (result := await condition()) and time.time() < deadline:
        await sleep(0.1)
    return result or None


async def until(what, condition):
    if not (result := await within(WAIT, condition)):
        raise Unstaged(f"it never came about that {what}")
    return result


def to_the_end(how, *arguments):
    return asyncio.run(how(*arguments))


class Stage(Episodes):
    older = None  # a program of the format before, if one was given

    def __init__(self, binary, folder, witnesses, writer, rng):
        super().__init__([], None, writer, rng)
        self.binary, self.folder, self.witnesses = str(binary), folder, witnesses
        self.archive, self.made, self.paused, self.is_closed = folder / "cluster/archive", [], set(), False
        keys, shims = folder / "keys", [Path(network.__file__).with_name(name) for name in ("sync.c", "clock.c", "slow.c")]
        subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "shims.so", *shims], check=True)
        subprocess.run([binary, "credentials", keys, "--hosts", "127.0.0.1"], check=True, stdout=subprocess.DEVNULL)
        for path in (keys, keys / "node", *(keys / "node").iterdir()):
            path.chmod(0o755)  # the nodes' users share it
        self.token, self.ca = (keys / "admin.token").read_text().strip(), str(keys / "ca.pem")
        self.secret = (keys / "node/secret").read_text().strip()

    def claim(self, promises, text, holds, seen):
        self.writer.write("claim", promise=promises, text=text, holds=bool(holds), seen=seen, at=time.time())

    def make_nodes(self, count, place="cluster", machines=None, flags=(), join=None, archive=None, fence_apart=False, zones=0):
        """Nodes that are not started yet. Those of one machine are neighbours by address, as real ones are."""
        numbers, home = range(len(self.made), len(self.made) + count), self.folder / place
        for shared in (home / "archive", home / "fence"):
            shared.mkdir(parents=True, exist_ok=True)
            shared.chmod(0o777)
        addresses = [f"127.0.0.1:{10000 + 2 * n}" for n in numbers]
        for index, (n, address) in enumerate(zip(numbers, addresses)):
            name, machine, http = f"n{n}", index * (machines or count) // count, f"127.0.0.1:{10001 + 2 * n}"
            where = ["--data", str(home / name), "--name", name, "--machine", f"{place}-{machine}", "--listen", address]
            where += ["--archive", archive or str(home / "archive"), *["--fence", str(home / "fence")] * fence_apart]
            where += ["--zone", f"z{index % zones}"] if zones else []
            command = [self.binary, "node", *where, "--http", http, "--credentials", str(self.folder / "keys/node")]
            command += ["--join", ",".join([node.addr for node in join] if join else addresses), "--http-threads", "1", *flags]
            entry = {"name": name, "addr": address, "http": f"https://{http}", "data": home / name, "log": home / f"{name}.log"}
            node = Node({**entry, "command": command}, 61000 + n, self.witnesses, self.writer)
            node.where = [*where, "--witness-dir", str(node.witnesses)]
            node.preload(self.folder / "shims.so")
            self.made.append(node)
        return self.made[-count:]

    def api_for(self, nodes, token=None):
        entries = [{"name": node.name, "addr": node.addr, "http": node.http.geturl()} for node in nodes]
        return Api({"nodes": entries, "token": token or self.token, "ca": self.ca}, self.writer, self.rng)

    async def found(self, count, first=None, init=(), **shape):
        """Founds a cluster on its `first` nodes, and funds the wallets of the clients."""
        self.nodes = self.make_nodes(count, **shape)
        self.api = self.api_for(self.nodes)
        await self.must("init", "--no-autoscale", *self.nodes[0].where, *init)
        await self.start(*self.nodes[:first])
        create = partial(self.ask, "PUT", f"/v1/currencies/{CURRENCY}", {"supply": SUPPLY}, kind="currency")
        self.reserve = (await until("the cluster served", lambda: insist(create, (200, 201))))["reserve"]
        wallets = await self.accounts("", 40)
        self.world = World(CURRENCY, wallets, [new_account(self.rng)], {})
        return self.nodes

    async def found_two_shards_apart(self, **shape):
        """Six nodes. Returns those of shard 0 and those of shard 1, each with its leader first."""
        await self.found(6, first=3, **shape)
        await self.start(*self.nodes[3:])
        await self.await_nodes(6)
        await self.split_apart()
        return await self.holders("0"), await self.holders("1")

    async def split_apart(self):
        await sleep(2)  # for the idle nodes to be known as such
        await self.split("")
        await self.await_holders("1", self.nodes[3:6])
        await self.await_health()

    async def accounts(self, prefix, count, balance=WALLET):
        drawn = iter(lambda: new_account(self.rng), None)
        accounts = [next(account for account in drawn if bits_of(account).startswith(prefix)) for _ in range(count)]

        async def fund(account):
            await until("an account was opened", lambda: insist(lambda: self.api.open(account, CURRENCY, node=self.door()), (200, 201)))
            if balance:
                await self.pay(self.reserve, account, balance)

        await each(accounts, fund)
        return accounts

    async def pay(self, payer, payee, amount):
        key = new_key(self.rng)

        async def settled():
            return ((await self.api.transfer(key, payer, payee, amount, node=self.door()))[1] or {}).get("status") == "settled"

        await until("a payment settled", settled)

    def door(self):
        """The name of some node that runs."""
        return self.rng.choice([node for node in self.nodes if node.process and node not in self.paused]).name

    async def ask(self, method, path, body=None, at=None, kind="scene", **about):
        status, reply = await self.api.operate(kind, method, path, body, node=at.name if at else self.door(), patience=8.0, asked=path, **about)
        return status, reply or {}

    async def listing(self, what, at=None, outage=False):
        """The `shards` by prefix, the `nodes` by name, or the `findings` by code. In an `outage` of every shard, that takes the nodes' secret."""
        path, name = {"shards": ("shards", "prefix"), "nodes": ("nodes", "name"), "findings": ("status", "code")}[what]
        headers = {"Authorization": f"Bearer {self.secret}"} if outage else None
        return {entry[name]: entry for entry in (await self.ask("GET", f"/v1/{path}", at=at, headers=headers))[1].get(what, ())}

    async def holders(self, prefix):
        async def led():
            shard = (await self.listing("shards")).get(prefix, {})
            return shard.get("leader") and shard

        shard = await until(f"shard {prefix} had a leader", led)
        return sorted((node for node in self.nodes if node.name in shard["replicas"]), key=lambda node: node.name != shard["leader"])

    async def await_holders(self, prefix, nodes):
        async def is_there():
            return set(await self.holders(prefix)) == set(nodes)

        await until(f"shard {prefix} was on {[node.name for node in nodes]}", is_there)

    async def await_nodes(self, count):
        async def joined():
            return sum(node["state"] != "dead" for node in (await self.listing("nodes")).values()) >= count

        await until(f"{count} nodes had joined", joined)

    async def await_empty(self, *nodes):
        async def are_empty():
            listed = await self.listing("nodes")
            return all(listed.get(node.name, {}).get("replicas") == 0 for node in nodes)

        await until(f"{[node.name for node in nodes]} held nothing", are_empty)

    async def await_health(self):
        async def is_well():
            return (await self.ask("GET", "/v1/status"))[1].get("health") == "ok"

        await until("status found nothing wrong", is_well)

    async def await_archive(self):
        async def is_archived():
            shards = (await self.ask("GET", "/v1/status"))[1].get("shards")
            return shards and all(shard.get("unarchived") == 0 for shard in shards)

        await sleep(1.2)  # a status may be a second old
        await until("everything was archived", is_archived)

    async def reshape(self, verb, prefix, result):
        async def is_done():
            if result in await self.listing("shards"):
                return True
            await self.ask("POST", f"/v1/shards/{verb}", {"prefix": prefix})

        await until(f"the {verb} of '{prefix}' ended", is_done)

    def split(self, prefix):
        return self.reshape("split", prefix, prefix + "1")

    def merge(self, prefix):
        return self.reshape("merge", prefix, prefix[:-1])

    async def split_to(self, depth):
        for prefixes in ([""], *map(record.prefixes_of, range(1, depth))):
            await asyncio.gather(*map(self.split, prefixes))

    async def order(self, method, path, body=None, **about):
        """Repeats a request until it succeeds, and returns the answer."""
        answer = await insist(lambda: self.ask(method, path, body, **about), (200, 201, 202, 204), tries=4 * WAIT)
        if answer is None:
            raise Unstaged(f"{method} {path} never succeeded")
        return answer

    def launch(self, *words, nodes=None, token=None, **options):
        """Starts the command line, which prints both of its streams to one pipe."""
        reached = ",".join(node.addr for node in nodes or self.nodes if node.process)
        environment = {**os.environ, "PENNYRAIL_TOKEN": token or self.token, "PENNYRAIL_CA": self.ca, "PENNYRAIL_NODE": reached}
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.Popen([self.binary, *map(str, words)], env=environment, umask=0, **streams, **options)

    async def finish(self, process, seconds=2 * WAIT):
        """Its exit code, and what it printed."""
        backstop = asyncio.get_running_loop().call_later(seconds, process.kill)
        said, _ = await asyncio.to_thread(process.communicate)
        backstop.cancel()
        self.writer.write("command", words=process.args[1:], code=process.returncode, said=said[-2000:], at=time.time())
        return process.returncode, said

    def command(self, *words, nodes=None, token=None):
        return self.finish(self.launch(*words, nodes=nodes, token=token))

    async def trust(self, lost: Node, *words: str) -> tuple[int, str]:
        return await self.command("trust", *words, "--lost", lost.name, token=self.secret)

    def has_served_in_a_crew(self, member: Node) -> bool:
        """Whether the last word on some shard is that it commits without another node."""
        notes = re.compile(r'^(\S+) .*event="(?:recorded_out|taken_back)" group=(\w+)(?: nodes="(.*)")?', re.M)
        out = {group: nodes for _, group, nodes in sorted(note for node in self.nodes for note in notes.findall(Path(node.log).read_text()))}
        return any(nodes and member.name not in nodes.split(",") for nodes in out.values())

    async def wipe_and_restart(self, wiped: Node, *others: Node) -> None:
        """Those nodes must be down. The first comes back with an empty disk."""
        may_need_rebuild = self.has_served_in_a_crew(wiped)
        wiped.wipe()
        await self.start(*others, wiped)
        with self.fault("two_outages_in_turn", "all", []) if may_need_rebuild else nullcontext():
            await self.rebuild_if_advised(may_need_rebuild)

    async def rebuild_if_advised(self, may_be_needed: bool) -> None:
        """A disk that is lost while another replica is on record as out stops its shard. This is the guide's cure for two outages in turn."""

        async def advice() -> re.Match | bool | None:
            findings = await self.listing("findings", outage=True)
            survivors = re.search(r"pennyrail rebuild --from ([\w,]+)", findings.get("awaits_crew", {}).get("advice", ""))
            return survivors or (await self.ask("GET", "/v1/audit"))[0] == 200

        if isinstance(survivors := await within(WAIT / 2, advice), re.Match):
            self.claim("G11", "a shard that has lost one disk needs no rebuild, unless a replica was out", may_be_needed, survivors.string)
            code, said = await self.command("rebuild", "--from", survivors[1], token=self.secret)
            self.claim("G11", "a shard that two outages in turn have stopped is freed as status says", not code, said)

    async def has_stopped(self, node: Node, seconds: float) -> bool:
        """Whether the node stops by itself within that time. If so, it is not counted as having died."""

        async def has_ended() -> bool:
            return node.process.poll() is not None

        if ended := bool(await within(seconds, has_ended)):
            await node.end()
        return ended

    async def take_back(self, node: Node) -> None:
        """Starts a node whose disk was given up, with the option that its last words name."""
        if not (disks := re.findall(r"--take-back (\w+)", Path(node.log).read_text())):
            raise Unstaged(f"{node.name} named no disk to take back")
        node.command += ["--take-back", disks[-1]]
        await node.start()
        del node.command[-2:]

    async def must(self, *words, nodes=None):
        code, said = await self.command(*words, nodes=nodes)
        if code:
            raise Unstaged(f"`pennyrail {words[0]}` failed: {said}")
        return said

    async def start(self, *nodes):
        await asyncio.gather(*(node.start() for node in nodes))

    async def kill(self, *nodes, reboot=False):
        with self.fault("reboot" if reboot else "kill", "all", nodes):
            await asyncio.gather(*(node.gone() for node in nodes))
        for node in nodes if reboot else ():
            node.lose_witness()

    @contextmanager
    def pausing(self, *nodes):
        with self.fault("pause", "all", nodes):
            self.paused.update(nodes)
            for node in nodes:
                node.pause()
            yield
            for node in nodes:
                node.resume()
            self.paused.difference_update(nodes)

    @contextmanager
    def cutting(self, links):
        with self.fault("cut", "all", []):
            network.cut(links)
            yield
            network.heal(links)

    @contextmanager
    def dragging(self) -> Iterator[None]:
        """Every node's syncs are slow meanwhile, so that each step of a handoff lasts."""
        for node in self.nodes:
            node.flag("drag").touch()
        yield
        for node in self.nodes:
            node.flag("drag").unlink()

    @contextmanager
    def hanging(self, *nodes: Node) -> Iterator[None]:
        """Their syncs wait meanwhile."""
        with self.fault("hang", "all", nodes):
            for node in nodes:
                node.flag("hang").touch()
            yield
            for node in nodes:
                node.flag("hang").unlink()

    @contextmanager
    def without_archive(self):
        with self.fault("lose_archive", "all", []):
            self.archive.chmod(0)
            yield
            self.archive.chmod(0o777)

    @contextmanager
    def with_log_marks_only(self):
        """A bare majority can still pay, and nothing else is archived."""
        logs = self.archive / "marks" / "logs"
        for folder in (logs.parent, logs):
            folder.mkdir(exist_ok=True)
            folder.chmod(0o777)
        folders = [path for path in (self.archive, *self.archive.rglob("*")) if path.is_dir() and not path.is_relative_to(logs)]
        with self.fault("lose_archive", "all", []):
            for folder in folders:
                folder.chmod(0o555)
            yield
            for folder in folders:
                folder.chmod(0o777)

    def delete_log_marks(self):
        """They would give a lost payment away before the defence that a scene is about."""
        shutil.rmtree(self.archive / "marks" / "logs")

    @asynccontextmanager
    async def repeating(self, action, rate):
        stop = asyncio.Event()
        loop = asyncio.create_task(open_loop(action, rate, stop))
        try:
            yield
        finally:
            stop.set()
            await loop

    def load(self, nodes=None):
        """The clients of a run, at those nodes or at all."""
        return self.repeating(Clients(self.api_for(nodes) if nodes else self.api, self.world).act, RATE)

    async def callers(self):
        """The clients of a run and those of a wallet. They remember what they sent, and so retry and refund it in any later `rush`."""
        cards = Cards(self.api, self.world)
        await cards.open()
        return Clients(self.api, self.world), cards

    @asynccontextmanager
    async def rush(self, callers, api=None, rate=RATE):
        """Those callers act, while an operator splits, merges and audits."""
        clients, cards = callers
        clients.api = cards.api = api = api or self.api
        steward = Steward(api, api.cluster, self.world)
        async with AsyncExitStack() as stack:
            for action, pace in ((clients.act, rate), (cards.act, rate / 2), (steward.watch, 4), (steward.reshape, 1), (api.audit, 1)):
                await stack.enter_async_context(self.repeating(action, pace))
            yield

    @asynccontextmanager
    async def served(self, promises, text, accounts, nodes, limit, rate=20):
        """Claims that every payment among those accounts, and every read of them, is answered within `limit` seconds meanwhile."""

        async def call():
            (payer, payee), node, start = self.rng.sample(accounts, 2), self.rng.choice(nodes).name, time.time()
            if self.rng.random() < 0.5:
                status, reply = await self.api.read(payer, node=node, patience=7)
            else:
                status, reply = await self.api.transfer(new_key(self.rng), payer, payee, 1, "committed", node=node, patience=7)
            took = time.time() - start
            self.claim(promises, text, status in (200, 201) and took <= limit, [node, status, round(took, 2), (reply or {}).get("detail")])

        async with self.repeating(call, rate):
            yield

    async def crowd(self, how, nodes, token, *arguments):
        """Runs `how` against each node in a process of its own. There are too many requests to record singly, so each counts its answers."""
        loop = asyncio.get_running_loop()
        with self.fault(how.__name__, "load", []) as about, ProcessPoolExecutor(len(nodes), get_context("spawn")) as pool:
            shares = [(how, self.api_for([node], token).cluster, self.rng.random(), *arguments) for node in nodes]
            counts = await asyncio.gather(*(loop.run_in_executor(pool, to_the_end, *share) for share in shares))
            about["counted"] = sum(counts, Counter())
        print(dict(about["counted"]), flush=True)
        return about["counted"]

    async def make_token(self, *scopes, **limits):
        return await self.order("POST", "/v1/tokens", {"name": "scene", "scopes": scopes, **limits})

    def lines(self):
        self.writer.drain()
        return record.read(self.folder)

    async def await_service(self, nodes=None):
        """Whether each node came to reach every shard."""

        async def all_serve():
            answers = await asyncio.gather(*(self.ask("GET", "/v1/audit", at=node) for node in nodes or self.nodes))
            return all(status == 200 for status, _ in answers)

        return await within(WAIT / 2, all_serve)

    async def close_books(self):
        """Starts every node, and reads everything. Books that cannot be read break a promise, but are not called lost money."""
        self.is_closed = True
        await self.start(*(node for node in self.nodes if not node.process))
        serves = await self.await_service()
        self.claim("G11", "once every node is up, each reaches every shard", serves, serves or await self.listing("findings", outage=True))
        if serves:
            await read_books(self.api, self.lines())
            self.writer.write("closed")
