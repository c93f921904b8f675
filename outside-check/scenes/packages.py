"""The Python and TypeScript packages, installed as a user would. What each call reports must be what the ledger did, and come in time."""

import asyncio
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import uuid
from asyncio import sleep
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from ids import new_key
from recorder.api import insist
from scenes.stage import Stage

CALLERS = Path(__file__).with_name("callers")
GIVES_UP = 10 + 1  # seconds: the documents' ten, and one for the program to be scheduled
ORDER = {"number": "order-17/2", "created": "2026-03-04T05:06:07.089+00:00"}


def install_python(clients, folder):
    subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--target", folder / "packages", clients / "python"], check=True)


def install_typescript(clients, folder):
    shutil.copytree(clients / "typescript", folder / "packages", ignore=shutil.ignore_patterns("node_modules", "dist"))
    subprocess.run("npm ci --silent && npx tsc", shell=True, cwd=folder / "packages", check=True)


async def run_caller(stage: Stage, program: list, urls: list[str], workers: list[list[dict]], patience: float, rest: float) -> list[dict]:
    """Has the program make those payments, and returns the lines that it printed."""
    order = {"nodes": urls, "token": stage.token, "ca": stage.ca, "workers": workers, "rest": rest, **ORDER}
    environment = {**os.environ, "PYTHONPATH": str(stage.folder / "packages"), "NODE_EXTRA_CA_CERTS": stage.ca}
    process = subprocess.Popen(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment, text=True, process_group=0)
    backstop = asyncio.get_running_loop().call_later(patience, os.killpg, process.pid, signal.SIGKILL)
    said, _ = await asyncio.to_thread(process.communicate, json.dumps(order))
    backstop.cancel()
    return [json.loads(line) for line in said.splitlines()]


async def pay_through(stage, program, urls, workers, patience, rest=0):
    """Has the program make those payments, and holds what it heard against the ledger's own answer to each key."""
    start = time.time()
    first, *outcomes = await run_caller(stage, program, urls, workers, patience, rest)
    key = (await stage.must("key", "--order", ORDER["number"], "--created", ORDER["created"])).strip()
    stage.claim("D31", "a package derives the command line's key from an order", first["derived"] == key, [first, key])
    heard = {outcome["key"]: outcome for outcome in outcomes}
    for transfer in sum(workers, []):
        sent = {"key": str(uuid.UUID(transfer["key"])), "payer": transfer["from"], "payee": transfer["to"], "amount": transfer["amount"]}
        stage.writer.write("transfer", node="package", start=start, end=time.time(), status=0, reply=None, **sent)
        reply = await insist(lambda: stage.api.transfer(*sent.values())) or {}
        outcome = heard.get(transfer["key"], {"kind": None})
        true = {"committed": "sequence" in reply and "code" not in reply, "rejected": reply.get("code") == outcome.get("code"), "unknown": True}
        stage.claim("G3 D31", "a package reports what the ledger did", true.get(outcome["kind"], not outcome["kind"]), [outcome, reply])
        stage.claim("D31", "a package's call ends within 10 s", outcome["kind"] and outcome["seconds"] <= GIVES_UP, outcome)
    return heard.values()


@asynccontextmanager
async def proxy(stage, deliver):
    """The address of a proxy that ends TLS, as a load balancer does. It leaves each answer to `deliver`."""

    async def serve(reader, writer):
        with suppress(OSError, EOFError, asyncio.CancelledError):
            while head := (await reader.readuntil(b"\r\n\r\n")).decode():
                fields = {name.lower(): value for name, value in re.findall(r"(\S+): (.*)\r", head)}
                body = await reader.readexactly(int(fields.get("content-length", 0)))
                passed = {name: value for name, value in fields.items() if name == "idempotency-key"}
                status, reply, heard = await stage.api.nodes[stage.door()].exchange(*head.split()[:2], body, passed, 7)
                head = f"HTTP/1.1 {status} \r\n" + "".join(f"{name}: {value}\r\n" for name, value in heard.items()) + "\r\n"
                await deliver(writer, head.encode(), reply)

    async with await asyncio.start_server(serve, "127.0.0.1") as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def whole(writer, head, body):
    writer.write(head + body)


async def trickle(writer, head, body):
    writer.write(head)
    for at in range(0, len(body), 4):
        writer.write(body[at : at + 4])
        await writer.drain()
        await sleep(1)


async def stall(writer, head, body):
    writer.write(head + body[:20])
    await sleep(60)


async def try_package(stage, program):
    nodes = await stage.found(3)
    [rich, shop], [poor] = await stage.accounts("", 2), await stage.accounts("", 1, balance=0)
    urls = [node.http.geturl() for node in nodes]

    def payments(payer, count):
        return [{"key": new_key(stage.rng), "from": payer, "to": shop, "amount": stage.rng.randint(1, 999)} for _ in range(count)]

    async with proxy(stage, whole) as url:
        for _ in range(5):
            await pay_through(stage, program, [url, *urls], [payments(payer, 8) for payer in (rich, poor) * 2], patience=90)
    paying = asyncio.create_task(pay_through(stage, program, urls, [payments(payer, 40) for payer in (rich, poor)], patience=90, rest=0.2))
    async with stage.load():
        await sleep(2)
        await stage.kill(nodes[0])
        await sleep(2)
        await stage.start(nodes[0])
        await sleep(2)
        with stage.pausing(nodes[1]):
            await sleep(4)
        await paying
    for deliver in (trickle, stall):
        async with proxy(stage, deliver) as url:
            await pay_through(stage, program, [url, *urls], [payments(rich, 1)], patience=20)
    [bare] = payments(rich, 1)
    heard = await pay_through(stage, program, urls, [[{**bare, "key": bare["key"].replace("-", "")}]], patience=20)
    stage.claim("D31", "a key without hyphens gets its outcome", [outcome["kind"] for outcome in heard] == ["committed"], list(heard))


async def python_package(stage):
    await try_package(stage, [sys.executable, CALLERS / "pay.py"])


async def typescript_package(stage):
    await try_package(stage, ["node", CALLERS / "pay.mjs", stage.folder / "packages/dist/index.js"])


SCENES = [python_package, typescript_package]
