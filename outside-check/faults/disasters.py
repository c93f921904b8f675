"""Backups that meet handoffs and faults; and, once the books are closed, the disasters that they are for."""

import asyncio
import json
import os
import random
import re
import subprocess
import time
from asyncio import sleep
from contextlib import asynccontextmanager, closing

import record
from faults.episodes import REST, Episodes
from ids import new_key
from recorder.api import Api
from recorder.restored import read_restored

WAIT = 40  # seconds. The documents give no time for a file to be archived, or a fence to be seen. This only ends the wait
REHEARSAL_PORT = 12000


async def command(*words):
    return await asyncio.to_thread(subprocess.run, words, capture_output=True, text=True, umask=0)


async def eventually(condition):
    deadline = time.time() + WAIT
    while not condition() and time.time() < deadline:
        await sleep(0.1)
    return condition()


class Backups(Episodes):
    async def take_backup(self, calm):
        start, addresses = time.time(), ",".join(node.addr for node in self.rng.sample(self.nodes, len(self.nodes)))
        done = await command(self.nodes[0].command[0], "backup", "--node", addresses, "--timeout", "60s")
        name = done.stdout.split()[-1] if done.returncode == 0 else None
        print(time.strftime("%T"), "backup", name, flush=True)
        self.writer.write("backup", name=name, calm=calm, start=start, end=time.time(), said=done.stderr)

    async def back_up(self):
        await self.steward.next_handoff()
        await self.take_backup(calm=True)
        await sleep(REST)

    async def back_up_during(self, strike):
        """The fault strikes within the backup's first moments."""
        node = await self.aim()
        backup = asyncio.create_task(self.take_backup(calm=False))
        await sleep(self.rng.uniform(0.02, 0.2))
        await strike(node)
        await backup

    async def back_up_and_kill(self):
        await self.back_up_during(lambda node: self.crash("kill", node, lambda: None, REST))

    async def back_up_and_cut_power(self):
        await self.back_up_during(lambda _: self.blackout("power_cut", lambda: None))


BACKUPS = ["back_up", "back_up_and_kill", "back_up_and_kill", "back_up_and_cut_power"]


class Disasters:
    def __init__(self, cluster, nodes, folder, writer, rng):
        self.cluster, self.nodes, self.folder, self.writer, self.rng = cluster, nodes, folder, writer, rng
        self.binary, self.archive = nodes[0].command[0], nodes[0].archive

    def claim(self, promise, text, holds, seen):
        self.writer.write("claim", promise=promise, text=text, holds=bool(holds), seen=seen, at=time.time())

    def files(self):
        return {str(path): path.stat().st_mtime_ns for path in self.archive.rglob("*") if path.is_file()}

    async def stop_all(self):
        await asyncio.gather(*(node.gone() for node in self.nodes))

    async def start_all(self):
        await asyncio.gather(*(node.start() for node in self.nodes))

    async def play(self, lines):
        names = [line["name"] for line in lines["backup"] if line["name"]]
        await self.stop_all()
        before = self.files()
        for name in names:
            async with self.rehearsal(name) as api:
                await read_restored(api, name, lines)
        changed = sorted(dict(before.items() ^ self.files().items()))
        self.claim("one_ledger", "a rehearsal changes nothing in the live archive", not changed, changed)
        await self.roll_everything_back(lines)
        if names:
            await self.refuse_damage(self.rng.choice(names))
            await self.replace(names[-1])

    @asynccontextmanager
    async def rehearsal(self, name):
        data = self.folder / f"rehearsal-{name}"
        flags = ["--data", data, "--restore", name, "--from", self.archive, "--base-port", str(REHEARSAL_PORT)]
        plain = {key: value for key, value in os.environ.items() if not key.startswith("PENNYRAIL_")}
        up = subprocess.Popen([self.binary, "up", *flags], stdout=subprocess.DEVNULL, env=plain)
        try:
            while not (data / "cluster.json").exists():
                if up.poll() is not None:
                    raise RuntimeError(f"backup {name} could not be restored")
                await sleep(0.1)
            with closing(api := Api(json.loads((data / "cluster.json").read_text()), self.writer, self.rng)):
                yield api
        finally:
            up.terminate()
            await asyncio.to_thread(up.wait)

    async def roll_everything_back(self, lines):
        """Every folder is put back to before a payment that has been archived. The shard must then answer nothing."""
        probe = next(line for line in lines["transfer"] if "probe" in line)

        async def try_out(api):
            body = {"from": probe["payer"], "to": probe["payee"], "amount": 1}
            payment = api.call("disaster", "POST", "/v1/transfers", body, {"Idempotency-Key": new_key(self.rng)}, patience=7)
            read = api.call("disaster", "GET", f"/v1/accounts/{probe['payer']}", patience=7)
            return [status for status, _ in await asyncio.gather(payment, read)]

        for node in self.nodes:
            node.back_up()
        await self.start_all()
        with closing(Api(self.cluster, self.writer, self.rng)) as api:
            await sleep(REST)
            before, served = self.files(), await try_out(api)
            archived = await eventually(lambda: any(path.endswith(".parquet") for path in self.files().keys() - before.keys()))
            self.claim("rollback", "the cluster serves and archives before it is rolled back", served == [201, 200] and archived, served)
            await sleep(REST)
            await self.stop_all()
            for node in self.nodes:
                node.roll_back()
                node.lose_witness()
            before = self.files()
            await self.start_all()
            seen = sum(await asyncio.gather(*(try_out(api) for _ in range(20))), []) + await try_out(api)
        added = sorted(path for path in self.files().keys() - before.keys() if "/probes/" not in path)
        self.claim("rollback", "a shard that is older than its archive does not serve", set(seen) <= {0, 503}, seen)
        self.claim("rollback", "a shard that is older than its archive adds nothing to it", not added, added)

    def restore(self, name, label, *flags):
        place = ["--data", self.folder / label / "data", "--archive", self.folder / label / "archive"]
        place += ["--witness-dir", self.nodes[0].witnesses.parent]
        return command(self.binary, "init", *place, "--restore", name, "--from", self.archive, *flags)

    async def parts_of(self, name):
        """The files without which the backup is refused. Its folder may also hold the parts of a copy that was given up."""
        parts, aside = [], self.folder / "aside"
        for path in sorted((self.archive / "backups" / name).iterdir()):
            path.rename(aside)
            done = await command(self.binary, "backups", "check", name, "--from", self.archive)
            aside.rename(path)
            if done.returncode and name in done.stderr:
                parts.append(path)
        listing = (await command(self.binary, "backups", "list", "--from", self.archive)).stdout
        size, unit = re.search(rf"{name} +complete, ([0-9.]+) ([KMG])iB", listing).groups()
        needed = sum(path.stat().st_size for path in parts if path.name != "manifest") / 1024 ** " KMG".index(unit)
        whole = abs(needed - float(size)) <= 0.1 and any(path.name == "manifest" for path in parts)
        self.claim("backups", "a backup is refused by name if any of its stated size is missing", whole, [needed, size, unit])
        return parts

    async def refuse_damage(self, name):
        path = self.rng.choice(await self.parts_of(name))
        whole = path.read_bytes()
        at = self.rng.randrange(len(whole))
        for harm, content in (("flipped", whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]), ("cut", whole[:at])):
            path.write_bytes(content)
            done = await self.restore(name, harm)
            seen = [harm, path.name, at, done.stderr]
            self.claim("backups", "a damaged backup is refused by name", done.returncode and name in done.stderr, seen)
        path.write_bytes(whole)

    async def replace(self, name):
        """The old nodes are left running, which the guide warns against, so that they meet the fence."""
        old = re.search(r"cluster (\w+)", (await command(self.binary, "backups", "list", "--from", self.archive)).stdout)[1]
        running = [node.name for node in self.nodes if node.process.poll() is None]
        first, second = [await self.restore(name, label, "--replace", old, "--judge-afresh") for label in ("successor", "rival")]
        self.claim("one_ledger", "a cluster is replaced once", not first.returncode and second.returncode, [first.stderr, second.stderr])
        self.claim("one_ledger", "an old node that sees the fence stops", await self.all_stop() and running, running)
        (self.archive / "fence").rename(self.folder / "fence")
        max((path for path in (self.archive / "leases").iterdir() if path.name.isdigit()), key=lambda path: int(path.name)).unlink()
        await self.start_all()
        self.claim("one_ledger", "it does not start again, even if the fence is gone", await self.all_stop(), running)

    async def all_stop(self):
        stopped = await eventually(lambda: all(node.process.poll() is not None for node in self.nodes))
        for node in self.nodes:
            node.process.kill()
            await node.reap()
        return stopped


async def aftermath(cluster, nodes, folder, seed):
    lines = record.read(folder)
    with closing(record.Writer(folder, "disasters")) as writer:
        await Disasters(cluster, nodes, folder, writer, random.Random(f"{seed} disasters")).play(lines)
