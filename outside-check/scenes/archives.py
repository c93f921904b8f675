"""An archive that misbehaves may fail a request. It may never make a used key look new, or a statement short."""

import os
import shutil
from asyncio import sleep
from contextlib import AbstractAsyncContextManager

from faults import s3
from recorder.api import each
from scenes.stage import Stage, Unstaged, within


def flipped(content, _, rng):
    at = rng.randrange(len(content))
    return content[:at] + bytes([content[at] ^ 1 << rng.randrange(8)]) + content[at + 1 :]


def zeroed(content, _, rng):
    at = rng.randrange(len(content))
    return content[:at] + bytes(len(content[at : at + 512])) + content[at + 512 :]


def cut_short(content, _, rng):
    return content[: rng.choice((0, rng.randrange(len(content))))]


def misnamed(_, others, rng):
    return rng.choice(others)


def missing(*_):
    return None


async def restart(stage, reboot=False):
    with stage.fault("kill", "all", stage.nodes):
        await stage.kill(*stage.nodes, reboot=reboot)
        await stage.start(*stage.nodes)


async def damaged_archive(stage):
    """Half of the files are harmed, each way in turn, while the shards go on writing new ones. No node has any in its cache."""
    await stage.found(3)
    callers = await stage.callers()
    async with stage.rush(callers):
        await sleep(10)
    paid = [line for line in stage.lines()["transfer"] if line["status"] == 201]

    async def look_up(line):
        answer = await stage.api.look_up(line["payer"], line["key"], patience=1)
        stage.claim("G15 D17", "a damaged archive does not hide a payment", answer[0] != 404, [line, answer])
        await stage.api.resend(line, patience=1)

    for harm in (flipped, zeroed, cut_short, misnamed, missing):
        whole = {path: path.read_bytes() for path in sorted(stage.archive.rglob("*.parquet"))}
        harmed = stage.rng.sample(list(whole), len(whole) // 2)
        with stage.fault(harm.__name__, "all", []):
            for path in harmed:
                path.unlink()
                if (content := harm(whole[path], list(whole.values()), stage.rng)) is not None:
                    path.write_bytes(content)
            await restart(stage)
            await stage.await_service()
            async with stage.rush(callers):
                await each(stage.rng.sample(paid, 200), look_up)
                await sleep(2)
            for path in harmed:
                path.write_bytes(whole[path])


def store_for(stage: Stage) -> AbstractAsyncContextManager[s3.Proxy]:
    if not shutil.which("moto_server"):
        raise Unstaged("it needs `pip install 'moto[server]'`")
    os.environ.update(s3.CREDENTIALS)
    return s3.unreliable_store(stage.rng)


async def unreliable_s3(stage):
    """A fifth of the requests to the store go wrong, while nodes are killed and all lose power."""
    async with store_for(stage) as store:
        nodes = await stage.found(4, archive=s3.URL)
        async with stage.rush(await stage.callers(), rate=20):
            with stage.fault("unreliable_store", "all", []) as about:
                store.share = 0.2
                for turn in range(8):
                    await sleep(4)
                    await stage.kill(node := stage.rng.choice(nodes))
                    await stage.start(node)
                    if turn % 3 == 2:
                        await restart(stage, reboot=True)
                        await stage.await_service()
                code, said = await stage.command("backup", "--timeout", "60s")
                store.share, about["mishaps"] = 0, store.mishaps
                await sleep(s3.LATEST)
        if not code:
            code, said = await stage.command("backups", "check", said.split()[-1], "--from", s3.URL)
            stage.claim("G22", "a backup that was confirmed is whole", not code, said)
        await restart(stage, reboot=True)
        await stage.close_books()
        for path in (path for path in store.contents if path.endswith(".parquet")):
            stage.claim("D18", "a file never changes", len(store.contents[path]) == 1, path)


async def costs_only_time(stage: Stage, delay: float, throttled: float) -> None:
    """The bucket is versioned. While it is so slow or so throttled, the ledger is paid, backed up and archived, and loses power."""

    async def is_archived() -> bool:
        shards = (await stage.ask("GET", "/v1/status"))[1].get("shards")
        return shards and all(shard.get("unarchived") == 0 for shard in shards)

    async with store_for(stage) as store:
        await s3.keep_versions()
        nodes = await stage.found(3, archive=s3.URL)
        await stage.split_to(1)
        accounts = await stage.accounts("", 10)
        await stage.must("backup")  # it ends after the one that a new cluster takes by itself
        with stage.fault("slow_store", "all", []):
            store.delay, store.share, store.kinds = delay, throttled, ("refused",)
            async with stage.load(), stage.served("G16 N12", "a fresh key does not wait for the store", accounts, nodes, 2):
                await sleep(10)
                code, said = await stage.finish(stage.launch("backup"), 150)
                stage.claim("D26 N12", "a backup succeeds", not code, said)
            stage.claim("D18 N12", "all history reaches the store", await within(150, is_archived), await stage.listing("findings"))
            await restart(stage, reboot=True)
            stage.claim("G10 N12", "the shards serve after a power cut", await within(90, stage.await_service), await stage.listing("findings", outage=True))
            store.delay = 0
            if not code:
                code, said = await stage.command("backups", "check", said.split()[-1], "--from", s3.URL)
                stage.claim("G22 N12", "that backup is sound", not code, said)
            store.share = 0
        await stage.close_books()


async def slow_s3(stage: Stage) -> None:
    await costs_only_time(stage, delay=10, throttled=0)


async def throttled_s3(stage: Stage) -> None:
    await costs_only_time(stage, delay=0.05, throttled=0.3)


SCENES = [damaged_archive, unreliable_s3, slow_s3, throttled_s3]
