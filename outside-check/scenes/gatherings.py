"""The packages gather transfers into streamed batches, which meet seals, kills and pauses. Each call must hear its own outcome."""

import asyncio
import sys
from asyncio import sleep

from ids import new_key
from recorder.api import each, insist
from scenes.packages import CALLERS, GIVES_UP, run_caller
from scenes.stage import Stage

TASKS, CALLS, REST = 60, 100, 0.2  # All tasks call at the same moments, which are `REST` seconds apart.


async def compare(stage: Stage, heard: dict) -> None:
    """What was called committed enters the record as such, so the judge holds the books to it. The ledger is then asked itself."""
    transfer, kind = heard["transfer"], heard["kind"]
    sent = {"key": transfer["key"], "payer": transfer["from"], "payee": transfer["to"], "amount": transfer["amount"]}
    answer = {"status": 201 if kind == "committed" else 0, "reply": heard.get("value")}
    answer["replayed"] = True  # a package retries by itself, and does not say which attempt reached the outcome
    stage.writer.write("transfer", node="package", start=heard["start"], end=heard["end"], **answer, **sent)
    reply = await insist(lambda: stage.api.transfer(*sent.values())) or {}
    true = {
        "committed": "code" not in reply and reply.get("sequence", -1) == (heard.get("value") or {}).get("sequence"),
        "rejected": reply.get("code") == heard.get("code") != "idempotency_conflict",
        "conflict": reply.get("code") == "idempotency_conflict",
        "unknown": True,
    }
    stage.claim("G3 N22", "a gathered transfer reports what the ledger did", true[kind], [heard, reply])
    stage.claim("D31 N22", "a gathered transfer gets an outcome in 10 s while one node fails", kind != "unknown" and heard["end"] - heard["start"] <= GIVES_UP, heard)


async def gather_through_faults(stage: Stage, program: list) -> None:
    """Some payers are poor. One task repeats another's transfers, and one uses a third's keys for other amounts."""
    nodes = await stage.found(4)
    await stage.split_to(2)
    accounts = await stage.accounts("", 40) + await stage.accounts("", 10, balance=0)

    def draft() -> dict:
        payer, payee = stage.rng.sample(accounts, 2)
        return {"key": new_key(stage.rng), "from": payer, "to": payee, "amount": stage.rng.randint(1, 999)}

    workers = [[draft() for _ in range(CALLS)] for _ in range(TASKS)]
    workers += [workers[5], [{**transfer, "amount": transfer["amount"] + 1} for transfer in workers[6]]]
    async with stage.rush(await stage.callers(), rate=20):
        paying = asyncio.create_task(run_caller(stage, program, [node.http.geturl() for node in nodes], workers, 180, REST))
        while not paying.done():
            await sleep(stage.rng.uniform(2, 3))
            node = stage.rng.choice(nodes)
            with stage.dragging():  # so that the fault finds batches half answered
                await sleep(stage.rng.uniform(REST, 2 * REST))
            if stage.rng.random() < 0.25:
                with stage.pausing(node):
                    await sleep(2.5)
            else:
                await stage.kill(node)
                await sleep(1)
                await stage.start(node)
    outcomes = await paying
    stage.claim("N22", "every call ends", len(outcomes) == len(workers) * CALLS, len(outcomes))
    await each(outcomes, lambda heard: compare(stage, heard))


async def python_gathers(stage: Stage) -> None:
    await gather_through_faults(stage, [sys.executable, CALLERS / "gather.py"])


async def typescript_gathers(stage: Stage) -> None:
    await gather_through_faults(stage, ["node", CALLERS / "gather.mjs", stage.folder / "packages/dist/index.js"])


SCENES = [python_gathers, typescript_gathers]
