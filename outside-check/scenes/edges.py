"""The edges of what may be asked, and the commands that the documents show."""

import asyncio
import json
import os
import re
import subprocess
import uuid
from pathlib import Path

from ids import new_account, new_key

MOST = 2**53 - 1
ROOT = Path(__file__).resolve().parents[2]


async def largest_amounts(stage):
    """A currency's whole supply of 2^53 - 1 is paid, held and refunded between shards. The judge does its sums without limit."""
    await stage.found(3)
    await stage.split_to(2)
    reserve = (await stage.order("PUT", "/v1/currencies/MAX", {"supply": MOST}, kind="currency"))["reserve"]
    ann, bob, cat = accounts = [new_account(stage.rng) for _ in range(3)]
    for account in accounts:
        await stage.api.open(account, "MAX")
    await stage.pay(reserve, ann, MOST)
    hold, fare, late = (new_key(stage.rng) for _ in range(3))
    fees = {"fees": [{"to": cat, "amount": 1}] * 7, "reference": "é" * 32}
    for request, status in (
        (lambda: stage.api.hold(hold, ann, MOST, 31 * 86400), 201),
        (lambda: stage.api.hold(late, ann, MOST, 1), 422),
        (lambda: stage.api.transfer(new_key(stage.rng), ann, bob, 1), 422),
        (lambda: stage.api.transfer(fare, ann, bob, MOST - 7, terms={**fees, "hold": hold}), 201),
        (lambda: stage.api.transfer(new_key(stage.rng), bob, ann, MOST, terms={"refund_of": fare}), 422),
        (lambda: stage.api.transfer(new_key(stage.rng), bob, ann, MOST - 7, terms={"refund_of": fare}), 201),
    ):
        answer = await request()
        stage.claim("G20 G21 G25 D29", "the largest amounts are paid, held and refunded exactly", answer[0] == status, answer)
        await stage.api.audit()


async def two_ways_to_say_it(stage):
    """What is written another way is the same transfer, or is refused. What can be read in two ways is refused."""
    await stage.found(3)
    payer, payee, other = stage.world.wallets[:3]
    first = await stage.api.transfer(key := new_key(stage.rng), payer, payee, 5)

    def send(key, body, **headers):
        return stage.api.call("scene", "POST", "/v1/transfers", body, {"Idempotency-Key": key, **headers}, asked=repr(body))

    def spellings(name):
        return name, name.upper(), name.replace("-", ""), str(uuid.UUID(name).int), f"0{uuid.UUID(name).int}", f"{{{name}}}", f"urn:uuid:{name}"

    for spelt_key, spelt_payer in ((a, b) for a in (*spellings(key), f'"{key}"') for b in spellings(payer)):
        for extra in ({}, {"fees": []}, {"reference": None}):
            status, reply = await send(spelt_key, {"from": spelt_payer, "to": payee, "amount": 5, **extra})
            same = status == 201 and reply["sequence"] == first[1]["sequence"]
            stage.claim("B3 G3 G13", "a retry that is written another way is not paid again", same or status == 400, [spelt_key, spelt_payer, reply])
    good = {"from": payer, "to": payee, "amount": 5}

    def fee(to: str, amount: int) -> dict:
        return {**good, "fees": [{"to": to, "amount": amount}]}

    bad = [{**good, "amount": amount} for amount in (0, -5, 5.5, MOST + 1, 2**63, 2**64 + 5, "-5", None, True)]
    bad += [fee(other, MOST), fee(other, 2**64 - 5), fee(other, 0), fee(other, -1), fee(payer, 1), {**good, "reference": "é" * 33}]
    bad += [{**good, "fees": [{"to": other, "amount": 1}] * 8}, {**good, "to": payer.upper()}, {**good, "to": str(2**128 + uuid.UUID(payee).int)}]
    bad += [json.dumps(good)[:-1].encode() + tail.encode() for tail in (', "amount": 6}', f', "to": "{other}"}}', "}{}")]
    for body in bad:
        answer = await send(new_key(stage.rng), body)
        stage.claim("G13 D9 D29", "a transfer beyond the limits, or with two meanings, gets a 400", answer[0] == 400, [repr(body), answer])
    answer = await send(new_key(stage.rng), good, **{"idempotency-key": new_key(stage.rng)})
    stage.claim("G13", "a transfer with two keys gets a 400", answer[0] == 400, answer)


async def documented_commands(stage):
    """Each page's commands are run in one shell, but for those that build or install."""
    stage.is_closed = True
    for page in ("README.md", "docs/start.md"):
        blocks = re.findall(r"```sh\n(.*?)```", (ROOT / page).read_text(), re.S)
        up, *rest = (line for block in blocks for line in block.splitlines() if not re.match(r"cargo |python3 -m venv|\.venv", line))
        (home := stage.folder / Path(page).stem).mkdir()
        script = [f"set -e; {up} & trap 'kill $!; wait' EXIT", "until [ -e data/cluster.json ]; do sleep 0.1; done", *rest]
        options = {"cwd": home, "env": {"PATH": f"{stage.folder}:{os.environ['PATH']}"}, "capture_output": True, "text": True}
        done = await asyncio.to_thread(subprocess.run, ["bash", "-c", "\n".join(script)], timeout=60, **options)
        stage.claim("D32", f"the commands in {page} work", not done.returncode and '"balance":4750' in done.stdout, done.stdout + done.stderr)


SCENES = [largest_amounts, two_ways_to_say_it, documented_commands]
