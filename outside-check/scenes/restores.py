"""Restores on secured nodes, done as docs/guides/backup.md says."""

import asyncio
import json
import re
import shutil
import subprocess
import sys
import time
from asyncio import sleep
from pathlib import Path

from recorder.restored import read_restored
from scenes.stage import Stage, within

ENTRIES = """SELECT DISTINCT ON (account, sequence) account, amount, transfer FROM read_parquet('history/*/*.parquet')
WHERE kind IN ('issue', 'debit', 'credit')"""  # the view in docs/guides/analytics.md
SHORT_LEASE = ("--lease", "8s")  # for a cluster that will be replaced, since its successor waits that out


def install_duckdb(_, folder):
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--target", folder / "packages", "duckdb"], check=True)


async def archived_entries(stage, archive, query=ENTRIES):
    program = "import duckdb, json, sys; print(json.dumps(duckdb.sql(sys.argv[1]).fetchall(), default=str))"
    options = {"cwd": archive, "env": {"PYTHONPATH": stage.folder / "packages"}, "stdout": subprocess.PIPE, "check": True}
    return json.loads((await asyncio.to_thread(subprocess.run, [sys.executable, "-c", program, query], **options)).stdout)


async def back_up(stage):
    start = time.time()
    name = (await stage.must("backup", "--timeout", "60s")).split()[-1]
    return {"name": name, "calm": True, "start": start, "end": time.time()}


async def cluster_of(stage: Stage, archive: Path) -> str:
    return re.search(r"cluster (\w+)", await stage.must("backups", "list", "--from", archive))[1]


async def rehearsal_beside_the_live_ledger(stage):
    """The rehearsal's machines have the live ledger's kit, whose JOIN names the live nodes. They are then thrown away."""
    live = await stage.found(3)
    async with stage.load():
        name = (await back_up(stage))["name"]
        rehearsal = stage.make_nodes(4, place="rehearsal", join=live)
        await stage.must("init", *rehearsal[0].where, "--restore", name, "--from", stage.archive)
        await stage.start(*rehearsal)
        await sleep(5)
        await stage.split_to(2)
        strangers = sorted((await stage.listing("nodes")).keys() - {node.name for node in live})
        stage.claim("B18 G23", "no machine of a rehearsal joins the live ledger", not strangers, strangers)
        for node in rehearsal:
            await node.end()  # to stop is a fair way to refuse
            node.wipe()
        await sleep(2)


async def disaster_under_load(stage):
    """Every machine is lost under load, some time after a backup. The old cluster runs once more, only so that its books can be read."""
    old = await stage.found(5, init=["--replicas", "5", *SHORT_LEASE])
    stolen = await stage.make_token("admin")
    await stage.split_to(2)
    async with stage.load(), stage.load():
        await sleep(3)
        stage.writer.write("backup", **(backup := await back_up(stage)))
        await stage.order("DELETE", f"/v1/tokens/{stolen['id']}")
        await sleep(10)
        slow = (await stage.holders("00"))[0].flag("slow")  # so that some credits are archived, and their debits are not
        slow.touch()
        await sleep(5)
        await stage.kill(*old)
    slow.unlink()
    left = shutil.copytree(stage.archive, stage.folder / "left/archive")
    await stage.close_books()
    await stage.await_archive()
    lines, entries = stage.lines(), await archived_entries(stage, stage.archive)
    for line in (line for line in lines["read"] if line.get("last") and line["status"] == 200):
        amounts = [amount for account, amount, _ in entries if account == line["account"]]
        same = (sum(amounts), len(amounts)) == (line["reply"]["balance"], line["reply"]["sequence"])
        stage.claim("D18", "the documented query gives each entry once", same, [line["reply"], sum(amounts), len(amounts)])
    await stage.kill(*old)

    await replace(stage, backup["name"], left, "successor", 5)
    await stage.await_nodes(5)
    await read_restored(stage.api, backup["name"], lines)

    async def has_five_copies():
        return all(len(shard["replicas"]) == 5 for shard in (await stage.listing("shards")).values())

    stage.claim("D26", "a restored ledger keeps its number of replicas", await within(20, has_five_copies), await stage.listing("shards"))
    status, _ = await stage.api_for(stage.nodes, stolen["token"]).call("scene", "GET", "/v1/tokens")
    stage.claim("G19", "a revocation outlasts a restore", status == 401, status)
    kept = {entry[1] for line in stage.lines()["restored"] for entry in line["entries"]}
    lost = await stage.must("backups", "lost", backup["name"], "--from", left)
    for key in {key for _, _, key in await archived_entries(stage, left) if key} - kept:
        stage.claim("D26", "`backups lost` lists each archived payment that the restore lacks", key in lost, key)


class Doomed:
    """Writes what a restore will lose where the judge does not look. The rest must then read as one ledger that never failed."""

    def __init__(self, writer):
        self.writer = writer

    def write(self, kind, **fields):
        self.writer.write("doomed", was=kind, **fields)


async def replace(stage, name, archive, place, count):
    """Steps 2 to 6 of the guide."""
    stage.nodes = stage.make_nodes(count, place=place)
    stage.api, stage.archive = stage.api_for(stage.nodes), stage.nodes[0].archive
    cluster = await cluster_of(stage, archive)
    await stage.must("init", *stage.nodes[0].where, "--restore", name, "--from", archive, "--replace", cluster, "--judge-afresh")
    await stage.start(*stage.nodes)
    await stage.order("GET", "/v1/audit")


async def restores_of_restores(stage):
    """Each cluster archives payments, refunds and captures after its backup, and is lost. The callers then retry any payment or hold."""
    await stage.found(4, init=SHORT_LEASE)
    callers = await stage.callers()
    for generation in range(3):
        async with stage.rush(callers):
            await sleep(8)
        await sleep(1)  # for attempts that hung up
        name, doomed = (await back_up(stage))["name"], stage.api_for(stage.nodes)
        doomed.writer = Doomed(stage.writer)
        with stage.fault("disaster", "all", stage.nodes):
            async with stage.rush(callers, doomed):
                await sleep(6)
            await stage.await_archive()
            await stage.kill(*stage.nodes)
            callers[1].changes.clear()  # the judge takes a version that a caller names for one that the account has had
            await replace(stage, name, stage.archive, f"successor-{generation}", stage.rng.choice((3, 5)))
    async with stage.rush(callers):
        await sleep(8)


async def pruning_beside_backups(stage):
    await stage.found(3)
    async with stage.rush(await stage.callers()):
        for _ in range(8):
            history, previous = set(stage.archive.rglob("*.parquet")), (await back_up(stage))["name"]
            backups = asyncio.gather(*(stage.command("backup", "--timeout", "60s") for _ in range(2)))
            while not backups.done():
                await stage.command("backups", "prune", "--keep", 2, "--from", stage.archive)
            for code, said in backups.result():
                stage.claim("D26", "a backup succeeds beside another, and beside a prune", not code, said)
            names = sorted({previous, *(said.split()[-1] for code, said in backups.result() if not code)})
            await stage.must("backups", "prune", "--keep", 2, "--from", stage.archive)
            for name in names[-2:]:
                code, said = await stage.command("backups", "check", name, "--from", stage.archive)
                stage.claim("G22 D26", "the newest backups are whole after a prune", not code, said)
            gone = sorted(map(str, history - set(stage.archive.rglob("*.parquet"))))
            stage.claim("D26", "`prune` deletes no history", not gone, gone)


async def backup_that_lacks_history(stage: Stage) -> None:
    """A restored ledger's backup needs files in two archives. No fault or handoff meets a write, so no file is a spare one."""

    async def make_history(*prefixes: str) -> list[Path]:
        for prefix in prefixes:
            await stage.split(prefix)
            async with stage.load():
                await sleep(4)
            await stage.await_archive()
        return sorted(stage.archive.glob("history/*/*.parquet"))

    await stage.found(3, init=SHORT_LEASE)
    inherited = await make_history("", "0")
    name = (await back_up(stage))["name"]
    await stage.kill(*stage.nodes)
    await replace(stage, name, stage.archive, "successor", 3)
    own = await make_history("1")
    name = (await back_up(stage))["name"]
    async with stage.load():
        for path in stage.rng.sample(inherited, min(6, len(inherited))) + stage.rng.sample(own, min(6, len(own))):
            whole = path.read_bytes()
            half = len(whole) // 2
            for harm, content in (("missing", None), ("cut short", whole[:half]), ("damaged", whole[:8] + bytes(half - 8) + whole[half:])):
                with stage.fault("harm_history", "all", []):
                    path.unlink()
                    if content:
                        path.write_bytes(content)
                    code, said = await stage.command("backups", "check", name, "--from", stage.archive)
                    stage.claim("G22 N13", f"`backups check` names a file that is {harm}", code and path.stem in said, [str(path), said])
                    if harm != "damaged":
                        [node] = stage.make_nodes(1, place=f"rehearsal-{len(stage.made)}")
                        code, said = await stage.command("init", *node.where, "--restore", name, "--from", stage.archive)
                        stage.claim("G22 N13", f"a restore is refused if a file is {harm}", code and path.stem in said, [str(path), said])
                    path.write_bytes(whole)
    code, said = await stage.command("backups", "check", name, "--from", stage.archive)
    stage.claim("N13", "the backup is sound once every file is back", not code, said)


SCENES = [rehearsal_beside_the_live_ledger, disaster_under_load, restores_of_restores, pruning_beside_backups, backup_that_lacks_history]
