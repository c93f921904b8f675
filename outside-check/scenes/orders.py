"""An order or a refill takes effect from the version that it names, or not at all."""

from asyncio import create_task, sleep
from collections.abc import Awaitable, Callable

from recorder.api import VERSIONED
from recorder.opening import SUPPLY
from scenes.stage import Stage

CASHIERS, REFILL = 1024, "/v1/currencies/TOP/cashiers"
Request = tuple[str, str, dict | None]


async def unversioned_orders(stage: Stage) -> None:
    *_, drained, idle, dead = nodes = await stage.found(6, first=3)
    await stage.start(*nodes[3:])
    await stage.await_nodes(6)
    reserve = (await stage.order("PUT", "/v1/currencies/TOP", {"supply": SUPPLY}))["reserve"]
    await stage.order("POST", f"/v1/nodes/{drained.name}/drain")
    await stage.kill(dead)

    async def state() -> list:
        await sleep(2)  # a status may be a second old
        listed = {name: (node["drained"], node["state"] == "released") for name, node in (await stage.listing("nodes")).items()}
        return [listed, await stage.order("GET", "/v1/policy"), await stage.order("GET", f"/v1/accounts/{reserve}")]

    async with stage.load(nodes[:5]):
        before = await state()
        for method, path, body in (
            ("POST", f"/v1/nodes/{nodes[0].name}/drain", None),
            ("DELETE", f"/v1/nodes/{drained.name}/drain", None),
            ("POST", f"/v1/nodes/{idle.name}/release", None),
            ("DELETE", f"/v1/nodes/{dead.name}", None),
            ("PATCH", "/v1/policy", {"merge_after_s": 777}),
            ("PUT", REFILL, {"balance": 5}),
        ):
            for node in nodes[:5]:
                status, reply = await stage.api.call("scene", method, path, body, node=node.name, asked=path)
                told = status == 428 and reply["code"] == "version_required" and "/version" in reply["detail"]
                stage.claim("N3", "without a version it gets 428, and is told how to get one", told, [path, reply])
            for query in ("?version=", "?version=null", "?Version=1"):
                status, reply = await stage.ask(method, path + query, body)
                stage.claim("G13 N3", "what is no version is not taken for one", status in (400, 428), [path + query, reply])
        after = await state()
    stage.claim("N3", "an order or a refill without a version changes nothing", after == before, [before, after])


async def overtake(stage: Stage, late: Request, later: Request, is_in_force: Callable[[], Awaitable[bool]], turn: int) -> None:
    """`late` waits at a paused node while `later` is confirmed. After a fault it is sent to every node, as a proxy might."""
    method, path, body = late
    version = (await stage.order("GET", f"{VERSIONED.fullmatch(path)[1]}/version"))["version"]
    path += f"?version={version}"
    first = await stage.holders(min(await stage.listing("shards"), default="0"))
    stalled = first[turn % 2]
    api = stage.api_for([stalled])
    await api.shards(patience=3)  # opens the connection
    with stage.pausing(stalled):
        waiting = create_task(api.call("scene", method, path, body, patience=60, asked=path))
        await sleep(1)
        await stage.order(*later)
    answers = [await waiting]
    victims = stage.nodes if turn % 3 == 2 else first[:1]
    await stage.kill(*victims, reboot=turn % 3 > 0)
    await stage.start(*victims)
    answers += [await stage.ask(method, path, body, at=node) for node in stage.nodes]
    await stage.await_service()
    answers += [await stage.ask(method, path, body, at=node) for node in stage.nodes]
    for answer in answers:
        stage.claim("N3", "a request that a later one has overtaken is refused", answer[0] in (0, 409, 503), [path, answer])
    await sleep(1.2)  # a status may be a second old
    await stage.await_health()
    stage.claim("B18 D21 N3 N4", "the later one is still in force", await is_in_force(), [later, turn])


async def found_two_shards(stage: Stage) -> None:
    await stage.found(5)
    await stage.await_nodes(5)
    await stage.split("")


async def late_orders(stage: Stage) -> None:
    await found_two_shards(stage)
    name = stage.nodes[-1].name
    drain = f"/v1/nodes/{name}/drain"

    async def is_drained() -> bool:
        return (await stage.listing("nodes"))[name]["drained"]

    async def has_policy() -> bool:
        return all([(await stage.order("GET", "/v1/policy", at=node))["merge_after_s"] == 500 + turn for node in stage.nodes])

    async with stage.load():
        for turn in range(3):
            await overtake(stage, *(("PATCH", "/v1/policy", {"merge_after_s": base + turn}) for base in (400, 500)), has_policy, turn)
            await stage.order("POST", drain)
            await overtake(stage, ("DELETE", drain, None), ("POST", drain, None), is_drained, turn)
            await stage.order("DELETE", drain)


async def late_refills(stage: Stage) -> None:
    await found_two_shards(stage)
    reserve = (await stage.order("PUT", "/v1/currencies/TOP", {"supply": SUPPLY}))["reserve"]

    async def is_filled() -> bool:
        return (await stage.order("GET", f"/v1/accounts/{reserve}"))["balance"] == SUPPLY - CASHIERS * (500 + turn)

    async with stage.load():
        for turn in range(3):
            await overtake(stage, *(("PUT", REFILL, {"balance": base + turn}) for base in (400, 500)), is_filled, turn)


async def orders_while_voters_change(stage: Stage) -> None:
    """The policy is changed while a drain replaces a voter of the first shard. That shard's leader then loses its disk at once."""
    nodes = await stage.found(6)
    await stage.await_nodes(6)
    async with stage.load():
        for turn in range(6):
            await stage.order("GET", "/readyz")
            drain = f"/v1/nodes/{(await stage.holders(''))[-1].name}/drain"
            await stage.order("POST", drain)
            for step in range(1 + 2 * turn):
                wish = await stage.order("PATCH", "/v1/policy", {"merge_after_s": 200 + 20 * turn + step})
            await stage.kill(leader := (await stage.holders(""))[0], reboot=True)
            leader.wipe()
            await stage.start(leader)
            await stage.order("DELETE", drain)
            await stage.order("GET", "/readyz", at=leader)
            for node in nodes:
                policy = await stage.order("GET", "/v1/policy", at=node)
                stage.claim("B18 D21 N4", "a confirmed order outlasts a change of the first shard's voters", policy == wish, [node.name, wish, policy])


SCENES = [unversioned_orders, late_orders, late_refills, orders_while_voters_change]
