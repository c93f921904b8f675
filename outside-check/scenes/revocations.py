"""A revoked admin's token is tried at nodes that the revocation's answer did not name: released, rolled back, and joining; and at some that are cut off."""

import time
from asyncio import create_task, gather, sleep
from contextlib import closing
from datetime import UTC, datetime

from faults import network
from faults.node import Node
from ids import new_account, new_key
from recorder.api import insist
from scenes.stage import CURRENCY, Stage, until, within


async def revoke(stage, token, at):
    return (await stage.order("DELETE", f"/v1/tokens/{token['id']}", at=at))["unconfirmed"]


async def knock(stage, token, node, unconfirmed, seconds=2):
    """The thief lists the tokens, and asks for one of its own."""

    async def attempt():
        for method, body in (("GET", None), ("POST", {"name": "thief", "scopes": ["admin"]})):
            status, _ = await thief.call("scene", method, "/v1/tokens", body, patience=2, asked="/v1/tokens", stolen=True)
            if status and node.addr not in unconfirmed:
                stage.claim("G19", "a revoked token is let in by no node that the answer did not name", status >= 400, [node.name, method, status])

    with closing(thief := stage.api_for([node], token["token"])):
        async with stage.repeating(attempt, 20):
            if not node.process:
                await node.start()
            await sleep(seconds)


async def knock_as_it_starts(stage, token, node, unconfirmed):
    """For its first seconds the node hears no other."""
    with stage.cutting(network.between([node], stage.nodes)):
        await knock(stage, token, node, unconfirmed)
    await knock(stage, token, node, unconfirmed)


async def found_with_a_spare(stage, count=4):
    nodes = await stage.found(count, first=3)
    await stage.start(nodes[3])
    await stage.await_nodes(4)
    return nodes


async def revocation_and_a_released_node(stage):
    *others, spare = await found_with_a_spare(stage)
    async with stage.load(others):
        for _ in range(2):
            stolen = await stage.make_token("admin")
            await stage.order("POST", f"/v1/nodes/{spare.name}/release", at=others[0])
            await stage.split_to(1)
            listed = (await stage.listing("nodes", at=others[0]))[spare.name]
            stage.claim("D22", "a released node holds nothing, and takes nothing", (listed["state"], listed["replicas"]) == ("released", 0), listed)
            await stage.merge("1")
            await spare.terminate()
            await knock_as_it_starts(stage, stolen, spare, await revoke(stage, stolen, others[0]))

            async def is_back():
                return (await stage.listing("nodes", at=others[0])).get(spare.name, {}).get("state") in ("idle", "serving")

            stage.claim("D22", "a released node serves again when it is next started", await within(30, is_back), spare.name)


async def revocation_and_an_old_folder(stage):
    *others, spare = await found_with_a_spare(stage)
    async with stage.load(others):
        stolen = await stage.make_token("admin")
        await stage.kill(spare)
        spare.back_up()
        await stage.start(spare)
        await stage.order("GET", "/readyz", at=spare)
        unconfirmed = await revoke(stage, stolen, others[0])
        await stage.kill(spare, reboot=True)
        spare.roll_back()
        await knock_as_it_starts(stage, stolen, spare, unconfirmed)


async def revocation_and_recovery(stage):
    """What a node serves before it has heard from any other is as closed to a revoked token as the rest."""
    *others, spare = await found_with_a_spare(stage)
    stolen = await stage.make_token("admin")
    await stage.order("POST", f"/v1/nodes/{spare.name}/release", at=others[0])
    await sleep(1)
    await spare.terminate()
    unconfirmed = await revoke(stage, stolen, others[0])
    with stage.cutting(network.between([spare], others)):
        await stage.start(spare)
        status, _ = await stage.api_for([spare], stolen["token"]).call("scene", "GET", "/metrics", stolen=True)
        code, said = await stage.command("trust", nodes=[spare], token=stolen["token"])
    if spare.addr not in unconfirmed:
        stage.claim("G19", "a revoked token reads no metrics at a node that the answer did not name", status != 200, status)
        stage.claim("G19", "a revoked token runs no `trust` at a node that the answer did not name", code, said)


async def revocation_and_a_joining_node(stage):
    """A newcomer joins through a node that is cut off. The answer can name only that one, which the operator stops."""
    *others, spare, newcomer = await found_with_a_spare(stage, 5)
    stolen = await stage.make_token("admin")
    async with stage.load(others):
        with stage.cutting(network.between([spare, newcomer], others)):
            await stage.start(newcomer)
            await sleep(5)
            await stage.kill(spare)
            await knock(stage, stolen, newcomer, await revoke(stage, stolen, others[0]), seconds=4)


async def revocation_and_a_newcomers_crash(stage):
    """The first token, which every node's credentials name, is revoked. A newcomer dies just as it has joined, and starts again."""
    *others, newcomer = await stage.found(4, first=3)
    first = {"token": stage.token, "id": (await stage.order("GET", "/v1/tokens"))["tokens"][0]["id"]}
    stage.token = (await stage.make_token("admin"))["token"]
    stage.api = stage.api_for(stage.nodes)
    unconfirmed = await revoke(stage, first, others[0])
    newcomer.flag("drag").touch()

    async def has_joined():
        for _ in range(200):
            if (await stage.ask("GET", "/healthz", at=newcomer, headers={"Authorization": ""}))[0] == 200:
                return True

    for seconds in (0, 0.02, 0.04, 0.08):
        await stage.start(newcomer)
        await until("the newcomer joined", has_joined)
        await sleep(seconds)
        await stage.kill(newcomer)
        await knock_as_it_starts(stage, first, newcomer, unconfirmed)
        await stage.kill(newcomer, reboot=True)
        newcomer.wipe()
    newcomer.flag("drag").unlink()


async def try_everything(stage: Stage, token: str, node: Node) -> None:
    """Nothing here is sent again, so any money that it moved shows in the balances."""
    (payer, payee), thief = stage.rng.sample(stage.world.wallets, 2), stage.api_for([node], token)
    shown = ("status", "nodes", "fleet", "policy", "policy/version", "tokens", "audit", f"accounts/{payer}", f"accounts/{payer}/entries")
    requests = [("GET", path, None) for path in ("/metrics", *(f"/v1/{path}" for path in shown))] + [
        ("POST", "/v1/transfers", {"from": payer, "to": payee, "amount": 1}),
        ("POST", "/v1/holds", {"account": payer, "amount": 1, "expires_in_s": 3600}),
        ("PUT", f"/v1/accounts/{new_account(stage.rng)}", {"currency": CURRENCY}),
        ("POST", "/v1/tokens", {"name": "thief", "scopes": ["admin"]}),
        ("POST", "/v1/shards/split", {"prefix": ""}),
    ]

    async def ask(method: str, path: str, body: dict | None) -> None:
        status, reply = await thief.call("scene", method, path, body, {"Idempotency-Key": new_key(stage.rng)}, patience=7, asked=path, stolen=True)
        stage.claim("N9", "a revoked token gets nothing from a node that is cut off", status in (0, 401, 503), [node.name, path, status, reply])

    async def run(command: str) -> None:
        code, said = await stage.finish(stage.launch(command, nodes=[node], token=token), 7)
        stage.claim("N9", "nor does it at that node's own port", code, [node.name, command, said])

    with closing(thief):
        await gather(*(ask(*request) for request in requests), *map(run, ("status", "nodes", "policy", "audit", "backup")))


async def revocation_and_cut_off_nodes(stage: Stage) -> None:
    """A spare, a follower and the leader are each cut off before the revocation. The thief tries then, and again just before the cut heals."""
    *_, spare = nodes = await found_with_a_spare(stage)
    async with stage.load():
        for role in (None, -1, 0):
            await stage.order("GET", "/readyz")
            node = spare if role is None else (await stage.holders(""))[role]
            stolen, others = await stage.make_token("admin"), [other for other in nodes if other is not node]
            await stage.api_for([node], stolen["token"]).health()
            with stage.cutting(network.between([node], others)):
                await revoke(stage, stolen, others[0])
                await try_everything(stage, stolen["token"], node)
                trying = create_task(try_everything(stage, stolen["token"], node))
                await sleep(0.3)
            await trying


async def expiry_and_a_restart(stage):
    """A till pays through its token's expiry, while a node restarts. The admin's token then retries each of its keys."""
    nodes = await stage.found(3)
    payer, payee = await stage.accounts("", 2)
    expiry, sent = int(time.time()) + 12, {}
    token = await stage.make_token("pay", "balance", expires_at=datetime.fromtimestamp(expiry, UTC).isoformat())

    async def pay():
        key, start = new_key(stage.rng), time.time()
        sent[key] = status = (await till.transfer(key, payer, payee, 1, node=stage.door()))[0]
        if status and time.time() < expiry - 1:
            stage.claim("G18", "a token is good until it expires", status != 401, [key, start, expiry])
        elif status and start > expiry + 1:
            stage.claim("G18", "an expired token is refused", status >= 400, [key, status, start, expiry])

    with closing(till := stage.api_for(nodes, token["token"])):
        async with stage.repeating(pay, 10):
            await sleep(6)
            await stage.kill(nodes[0])
            await sleep(7)
            await stage.start(nodes[0])
            await sleep(5)
    for key, status in sent.items():
        await insist(lambda key=key: stage.api.transfer(key, payer, payee, 1, node=stage.door()), (201,))
        asker = (await stage.order("GET", f"/v1/accounts/{payer}/transfers/{key}")).get("token")
        is_right = asker == token["id"][-8:] if status == 201 else asker is not None
        stage.claim("G18", "an outcome names the token that first asked", is_right, [key, status, asker])


SCENES = [
    expiry_and_a_restart,
    revocation_and_cut_off_nodes,
    revocation_and_a_released_node,
    revocation_and_an_old_folder,
    revocation_and_recovery,
    revocation_and_a_joining_node,
    revocation_and_a_newcomers_crash,
]
