"""A client has made a burst of reads. A NAT or balancer then forgets those connections without a word; new ones work. The client pays.
Uses journal/bugs/scripts/clients/harness.py. The argument is a checkout's clients/ folder, with TypeScript built.
--control: the call after the fault is a read, so of the burst's own lane."""

import asyncio
import json
import pathlib
import sys
import time

from harness import ARGS, CONTROL, Cluster, verdict

sys.path.insert(0, ARGS[0] + "/python/src")
from pennyrail import AsyncClient, Committed, new_key

c = Cluster().found()


async def middlebox():
    """Gives its one URL, as a balancer has, and what makes it forget the connections that are open."""
    known, urls = set(), []

    async def copy(reader, writer, flow):
        try:
            while data := await reader.read(65536):
                if flow in known:
                    writer.write(data)
        except OSError:
            pass
        if flow in known:
            writer.close()

    for port in c.http[:1]:

        async def serve(reader, writer, port=port):
            known.add(writer)
            back, forth = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                copy(reader, forth, writer), copy(back, writer, writer)
            )

        server = await asyncio.start_server(serve, "127.0.0.1", 0, backlog=1000)
        urls.append(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    return urls, known.clear


async def python():
    urls, forget = await middlebox()
    async with AsyncClient(urls, "none") as client:
        await asyncio.gather(*(client.account(str(1 + i % 200)) for i in range(1000)))
        await asyncio.sleep(1.5)
        forget()
        began, key, unknown = time.time(), new_key(), 0
        if CONTROL:
            while isinstance(
                (await asyncio.gather(client.account("1"), return_exceptions=True))[0],
                Exception,
            ):
                unknown += 1
        while not isinstance(
            await client.transfer(key, {"from": "1", "to": "2", "amount": 1}), Committed
        ):
            unknown += 1
        return unknown, round(time.time() - began, 1)


async def typescript():
    urls, forget = await middlebox()
    program = f"""import {{ Client, newKey }} from {json.dumps(pathlib.Path(ARGS[0], "typescript/dist/index.js").resolve().as_uri())};
    const client = new Client({json.dumps(urls)}, "none"), sleep = (ms) => new Promise((it) => setTimeout(it, ms));
    await Promise.all(Array.from({{ length: 1000 }}, (_, i) => client.account(String(1 + i % 200))));
    await sleep(1000); console.log("idle"); await sleep(500);
    const began = Date.now(), key = newKey(); let unknown = 0;
    if ({json.dumps(CONTROL)}) while (!(await client.account("1").catch(() => null))) unknown++;
    while ((await client.transfer(key, {{ from: "3", to: "4", amount: 1 }})).kind !== "committed") unknown++;
    console.log(JSON.stringify([unknown, (Date.now() - began) / 1000])); process.exit();"""
    node = await asyncio.create_subprocess_exec(
        "node", "--input-type=module", "-e", program, stdout=-1
    )
    await node.stdout.readline()
    forget()
    return json.loads(await node.stdout.readline())


async def main():
    py, ts = await asyncio.gather(python(), typescript())
    verdict(
        max(py[1], ts[1]) > 12,
        f"one payment took {py[1]} s ({py[0]} times unknown) in Python, and {ts[1]} s ({ts[0]}) in TypeScript",
    )


asyncio.run(main())
