"""One client, a healthy cluster, and a token with --connections 20. After a burst of reads, the client cannot pay.
Uses journal/bugs/scripts/clients/harness.py. The argument is a checkout's clients/ folder, with TypeScript built.
--one: no burst, a token with --connections 1, and one address. --control: the token has the default number of connections."""

import asyncio
import json
import pathlib
import subprocess
import sys
import time

from harness import ARGS, CONTROL, Cluster, verdict

sys.path.insert(0, ARGS[0] + "/python/src")
from pennyrail import AsyncClient, Committed, new_key

c, one = Cluster(tls=True).found(), "--one" in sys.argv
urls, reads, limit = (c.urls[:1], 1, 1) if one else (c.urls, 1000, 20)


def token(name):
    return c.run(
        "token",
        "create",
        name,
        "--scopes",
        "read,pay",
        "--connections",
        1000 if CONTROL else limit,
    ).strip()


program = f"""import {{ Client, newKey }} from {json.dumps(pathlib.Path(ARGS[0], "typescript/dist/index.js").resolve().as_uri())};
const client = new Client({json.dumps(urls)}, process.env.TILL);
await Promise.allSettled(Array.from({{ length: {reads} }}, (_, i) => client.account(String(1 + i % 200))));
const began = Date.now(), key = newKey(); let unknown = 0;
while ((await client.transfer(key, {{ from: "3", to: "4", amount: 1 }})).kind !== "committed" && ++unknown < 15);
console.log(JSON.stringify([unknown, (Date.now() - began) / 1000]));"""
node = subprocess.Popen(
    ["node", "--input-type=module", "-e", program],
    stdout=subprocess.PIPE,
    env=c.env | {"TILL": token("ts")},
)


async def python():
    async with AsyncClient(urls, token("py"), ca=c.ca) as client:
        got = await asyncio.gather(
            *(client.account(str(1 + i % 200)) for i in range(reads)),
            return_exceptions=True,
        )
        print(
            sum(isinstance(it, dict) for it in got),
            "of",
            reads,
            "reads were answered; the client is now idle",
        )
        began, key, unknown = time.time(), new_key(), 0
        while unknown < 15 and not isinstance(
            outcome := await client.transfer(
                key, {"from": "1", "to": "2", "amount": 1}
            ),
            Committed,
        ):
            unknown += 1
            unknown > 1 or print(outcome)
        return unknown, round(time.time() - began, 2)


py, ts = asyncio.run(python()), json.loads(node.communicate()[0])
verdict(
    py[0] or ts[0],
    f"one payment ended unknown {py[0]} times in {py[1]} s in Python, and {ts[0]} times in {ts[1]} s in TypeScript",
)
