"""Pays through one AsyncClient, with a task for each list of transfers, so that the package gathers them."""

import asyncio
import json
import sys
import time

from pennyrail import AsyncClient, Committed


async def pay(client: AsyncClient, transfers: list[dict], rest: float) -> None:
    for transfer in transfers:
        contents, start = {name: value for name, value in transfer.items() if name != "key"}, time.time()
        match outcome := await client.transfer(transfer["key"], contents):
            case Committed(value):
                pass
            case _:
                value = None
        heard = {"kind": type(outcome).__name__.lower(), "code": getattr(outcome, "code", None), "value": value}
        print(json.dumps({"transfer": transfer, "start": start, "end": time.time(), **heard}))
        await asyncio.sleep(rest - time.time() % rest)


async def main(order: dict) -> None:
    async with AsyncClient(order["nodes"], order["token"], ca=order["ca"]) as client:
        await asyncio.gather(*(pay(client, transfers, order["rest"]) for transfers in order["workers"]))


asyncio.run(main(json.load(sys.stdin)))
