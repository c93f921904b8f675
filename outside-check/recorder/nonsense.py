"""Bad input, between real accounts, so that any money it moved would show in their balances."""

import asyncio
import json
import uuid

AMOUNTS = (0, -1, 1.5, 2**53, 2**64, 1e300, "5", None)


def send(api, key, payer, payee, amount):
    good = {"from": payer, "to": payee, "amount": amount}
    cases = {f"amount {bad!r}": ({**good, "amount": bad}, key) for bad in AMOUNTS}
    cases.update(
        {
            "payer as payee": ({**good, "to": payer}, key),
            "no account id": ({**good, "to": "nobody"}, key),
            "account id too long": ({**good, "to": str(2**128)}, key),
            "unknown field": ({**good, "memo": 1}, key),
            "unknown wait": ({**good, "wait": "soon"}, key),
            "broken JSON": (json.dumps(good).encode()[:-1], key),
            "random bytes": (api.rng.randbytes(200), key),
            "deep nesting": (b"[" * 2000, key),
            "no key": (good, None),
            "key is no UUID": (good, "abc"),
            "key is a UUIDv4": (good, str(uuid.UUID(key, version=4))),
        }
    )
    case = api.rng.choice(list(cases))
    body, key = cases[case]
    return api.call("nonsense", "POST", "/v1/transfers", body, {"Idempotency-Key": key} if key else {}, case=case)


async def send_garbage(api, cluster):
    """Random bytes, or the start of a huge frame, at a node's own port."""
    node = api.rng.choice(cluster["nodes"])
    garbage = api.rng.choice((b"", b"\xff" * 16)) + api.rng.randbytes(api.rng.randint(1, 5000))
    try:
        async with asyncio.timeout(1):
            _, writer = await asyncio.open_connection(*node["addr"].rsplit(":", 1))
            writer.write(garbage)
            writer.close()
    except OSError:
        return
    api.writer.write("garbage", node=node["name"])
