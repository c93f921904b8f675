"""Orders that are confirmed must stay in force, and each answer must be true, whatever they race with."""

import asyncio
from asyncio import sleep

from ids import new_account, new_key
from recorder import batches
from recorder.opening import SUPPLY
from scenes.stage import CURRENCY, within


async def racing_policies(stage):
    nodes = await stage.found(3)
    for turn in range(1, 21):
        wishes = [{"backup_every_s": 3600 + turn}, {"merge_after_s": 200 + turn}, {"min_nodes": turn % 3 + 1}]
        answers = await asyncio.gather(*(stage.ask("PATCH", "/v1/policy", wish, at=node) for wish, node in zip(wishes, nodes)))
        await sleep(0.7)
        policy = await stage.order("GET", "/v1/policy")
        for wish in (wish for wish, (status, _) in zip(wishes, answers) if status == 200):
            stage.claim("B18 D21", "a confirmed change of policy is not undone by one of another field", wish.items() <= policy.items(), [wish, policy])


async def freeze_that_outlives_its_leader(stage):
    """It goes in by a node with no replica, and its leader dies before it can answer. Somebody thaws before that node asks again."""
    *_, door = await stage.found(4, first=3)
    await stage.start(door)
    await stage.await_nodes(4)
    for account in await stage.accounts("", 3):
        await stage.await_health()
        leader, *followers = await stage.holders("")
        await stage.api.read(account, node=door.name)
        for node in followers:
            node.flag("hang").touch()
        freezing = asyncio.create_task(stage.api.freeze(account, True, 0, node=door.name, patience=15))
        await sleep(0.08)
        with stage.pausing(door):
            await stage.kill(leader)
            for node in followers:
                node.flag("hang").unlink()
            if made := (await stage.order("GET", f"/v1/accounts/{account}"))["frozen"]:
                await stage.api.freeze(account, False, 1, node=followers[0].name)
        answer = await freezing
        if made:
            stage.claim("D14 G26", "a freeze that was sent once, and made its change, is not called a mismatch", answer[0] != 409, answer)
        await stage.start(leader)


async def relabelled_machines(stage):
    """Two nodes of a shard come back with one label, and a third machine has room."""
    nodes = await stage.found(4, first=3)
    await stage.start(nodes[3])
    await stage.await_nodes(4)

    async def is_apart():
        listed, shards = await stage.listing("nodes"), await stage.listing("shards")
        return shards and all(len({listed[name]["machine"] for name in shard["replicas"]}) == 3 for shard in shards.values())

    async with stage.load():
        await stage.kill(nodes[1])
        nodes[1].command[nodes[1].command.index("--machine") + 1] = nodes[0].command[nodes[0].command.index("--machine") + 1]
        await stage.start(nodes[1])
        await sleep(3)
        stage.claim("D4", "nodes with one label do not go on holding two copies", await within(25, is_apart), await stage.listing("nodes"))


async def requests_that_waited(stage):
    """A paused node is not flooded, so the malformed batches that waited for it get their 400. Repeats get what the first did."""
    nodes = await stage.found(3)
    for node in nodes:
        payer, payee = stage.rng.sample(stage.world.wallets, 2)
        bad = {**batches.body([(new_key(stage.rng), payer, payee, 1)]), "memo": 1}
        honest = batches.Batches(stage.api_for([node]), stage.world)
        await asyncio.gather(*(api.read(payer, node=node.name) for api in (stage.api, honest.api) for _ in range(100)))

        async def send():
            if stage.rng.random() < 0.5:  # a token that has no batch unanswered is never refused
                return await honest.send_batch([honest.draft()])
            answer = await stage.ask("POST", batches.PATH, bad, at=node, kind="bad_batch")
            stage.claim("G13 D6", "a malformed batch gets a 400 outside a flood", answer[0] == 400, answer)

        async with stage.repeating(send, 60):
            with stage.pausing(node):
                await sleep(2.5)
            await sleep(0.5)
        await stage.await_health()
        account = new_account(stage.rng)
        await stage.order("PUT", "/v1/currencies/EUR", {"supply": 1})
        seen = [(await stage.api.open(account, CURRENCY))[0] for _ in range(2)]
        seen += [(await stage.ask("PUT", f"/v1/accounts/{account}", {"currency": "EUR"}))[0]]
        seen += [(await stage.ask("PUT", f"/v1/currencies/{CURRENCY}", {"supply": supply}))[0] for supply in (SUPPLY, 1)]
        stage.claim("D8", "creating is safe to repeat, and other contents get 409", seen == [201, 200, 409, 200, 409], seen)
        await stage.api.transfer(new_key(stage.rng), payer, account, 1, "committed")
        answer = await stage.api.read(account)
        stage.claim("D5", "within one shard a transfer settles as it commits", (answer[1] or {}).get("balance") == 1, answer)


SCENES = [racing_policies, freeze_that_outlives_its_leader, relabelled_machines, requests_that_waited]
