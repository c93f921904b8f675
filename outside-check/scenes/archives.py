"""An archive that misbehaves may fail a request. It may never make a used key look new, or a statement short."""

import os
import shutil
from asyncio import sleep

from faults import s3
from recorder.api import each
from scenes.stage import Unstaged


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


async def unreliable_s3(stage):
    """A fifth of the requests to the store go wrong, while nodes are killed and all lose power."""
    if not shutil.which("moto_server"):
        raise Unstaged("it needs `pip install 'moto[server]'`")
    os.environ.update(s3.CREDENTIALS)
    async with s3.unreliable_store(stage.rng) as store:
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


SCENES = [damaged_archive, unreliable_s3]
