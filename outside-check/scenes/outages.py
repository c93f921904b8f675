"""One shard is out, or one link, and everything that has a majority must go on."""

import time
from asyncio import create_task, sleep

from faults import network
from ids import bits_of, new_account, new_key
from recorder import batches, crowds
from recorder.opening import SUPPLY
from scenes.stage import CURRENCY, within

OTHERS_SERVE = "B8 G9"
ACCOUNTS = 100_000
OUTAGE = 40  # seconds
LEADER, HANDOFF = 1, 2  # the seconds of promises 8 and 7


async def dead_shard(stage, dead, payers_side, rate):
    """Callers send `rate` transfers a second to the dead shard's accounts, through the healthy one's nodes, with the same token."""
    well, lost = await stage.found_two_shards_apart()
    accounts = await stage.accounts("0", 10)
    await stage.must("currency", "IDLE", SUPPLY)
    await stage.must("load", ACCOUNTS, "IDLE", "--balance", 1000, "--timeout", "60s")
    sides = {side: [str(n) for n in range(1, ACCOUNTS + 1) if bits_of(f"{n:032x}")[0] == side] for side in "01"}

    async def pay_in_a_batch():
        key, (payer, payee), start = new_key(stage.rng), stage.rng.sample(accounts, 2), time.time()
        body = {**batches.body([(key, payer, payee, 1)]), "wait": "committed"}
        status, reply = await stage.ask("POST", batches.PATH, body, at=stage.rng.choice(well), kind="batch")
        stage.writer.write("transfer", key=key, payer=payer, payee=payee, amount=1, node="batch", start=start, end=time.time(), status=0, reply=None)
        stage.claim(OTHERS_SERVE, "a healthy shard's batches are paid", status == 200 and reply["outcomes"][0]["status"] == 201, reply)

    await stage.kill(*lost[-dead:])
    await sleep(LEADER)
    async with stage.served(OTHERS_SERVE, "a healthy shard serves", accounts, well, HANDOFF), stage.repeating(pay_in_a_batch, 5):
        await stage.crowd(crowds.pay_and_retry, well, stage.token, sides[payers_side], sides["1"], rate // len(well), OUTAGE)


async def dead_shards_payers_retry(stage):
    await dead_shard(stage, dead=2, payers_side="1", rate=4000)


async def dead_shards_payees_are_paid(stage):
    await dead_shard(stage, dead=3, payers_side="0", rate=4000)


async def what_a_dead_shard_leaves(stage):
    """First the followers of the reserve's shard die, and then every machine reboots, and none of that shard's comes back."""
    shards = await stage.found_two_shards_apart()
    side = int(bits_of(stage.reserve)[0])
    lost, well = shards[side], shards[1 - side]
    [payer], payees = await stage.accounts(str(1 - side), 1), await stage.accounts(str(side), 8, balance=0)
    await stage.kill(*lost[1:])
    await sleep(3)
    for payee in payees:
        answer = await stage.api.transfer(new_key(stage.rng), payer, payee, 1, "committed", node=well[0].name, patience=7)
        stage.claim(OTHERS_SERVE, "a payee is confirmed by the one replica that is left", answer[0] == 201, answer)
    answer = await stage.api.transfer(new_key(stage.rng), payees[0], payer, 1, "committed", node=lost[0].name, patience=7)
    stage.claim("B7 G9", "a shard without a majority refuses its writes", answer[0] == 503, answer)
    await stage.kill(*stage.nodes, reboot=True)
    await stage.start(*well)
    await sleep(8)
    for node in well:
        account = next(a for a in iter(lambda: new_account(stage.rng), None) if bits_of(a)[0] != str(side))
        answer = await stage.api.open(account, CURRENCY, node=node.name, patience=7)
        stage.claim(OTHERS_SERVE, "a healthy shard opens accounts while the reserve's is away", answer[0] == 201, answer)
        answer = await stage.api.serves(node.name)
        stage.claim("B8 N6", "a node whose shards all serve stays in the load balancer", answer[0] == 200, answer)
        answer = await stage.api.ready(node.name)
        stage.claim("N5", "no node is ready beside a dead shard", answer[0] == 503, answer)
        findings = await stage.listing("findings", at=node)
        stage.claim("D24", "status says that a shard waits for its nodes", "no_majority" in findings and "node_off" not in findings, findings)


async def cuts_at_the_seal(stage):
    """The giver's leader loses its links to the new group, one way or both, ever later in a split. Slow disks make each step last."""
    nodes = await stage.found(6, first=3)
    await stage.start(*nodes[3:])
    await stage.await_nodes(6)
    accounts = await stage.accounts("1", 10)
    for turn in range(12):
        await stage.await_empty(*nodes[3:])
        await stage.await_health()
        leader, *followers = await stage.holders("")
        links = network.between([leader], nodes[3:]) if turn % 3 else [(leader, node) for node in nodes[3:]]
        for node in nodes:
            node.flag("drag").touch()
        async with stage.served("B6 G7", "a moving range is served again within 2 s", accounts, followers, HANDOFF + 0.2):
            await stage.order("POST", "/v1/shards/split", {"prefix": ""}, at=leader)
            await sleep(0.01 * turn)
            with stage.cutting(links):
                for node in nodes:
                    node.flag("drag").unlink()
                await sleep(3.5)
        await stage.split("")
        await stage.merge("1")


async def receiver_lost_before_the_seal(stage):
    nodes = await stage.found(6, first=3)
    await stage.start(*nodes[3:])
    await stage.await_nodes(6)
    await sleep(2)
    epoch = (await stage.listing("shards"))[""]["epoch"]

    async def has_aborted():
        return any(shard["epoch"] > epoch for shard in (await stage.listing("shards")).values())

    async with stage.served("D2", "the giver never stops serving", stage.world.wallets, nodes[:3], LEADER):
        for node in nodes[3:]:
            node.flag("hang").touch()
        asking = create_task(stage.ask("POST", "/v1/shards/split", {"prefix": ""}, at=nodes[0]))
        await sleep(0.3)
        await stage.kill(*nodes[4:])
        for node in nodes[3:]:
            node.flag("hang").unlink()
        stage.claim("D2 G11", "the handoff is aborted after 5 s", await within(5 + HANDOFF, has_aborted), await stage.listing("shards"))
        await asking


async def repair_under_changing_leaders(stage):
    """The 10 s are the dead node's, so a leader that restarts within them must not begin them again."""
    nodes = await stage.found(4, first=3)
    await stage.start(nodes[3])
    await stage.await_nodes(4)
    dead = (await stage.holders(""))[-1]
    async with stage.load():
        await stage.kill(dead)
        died = time.time()
        await sleep(8)
        await stage.kill(leader := (await stage.holders(""))[0])
        await stage.start(leader)

        async def is_replaced():
            return dead not in await stage.holders("")

        stage.claim("G11", "a silent node is replaced in 15 s", await within(died + 15 - time.time(), is_replaced), await stage.listing("shards"))


async def power_cut_without_archive(stage):
    """Every folder is the latest. From outside this is `rolled_back_without_archive` with other disks, and the list promises both."""
    nodes = await stage.found(3)
    await stage.kill(*nodes, reboot=True)
    with stage.without_archive():
        await stage.start(*nodes)
        await sleep(5)
        for account in stage.world.wallets[:3]:
            answer = await stage.api.read(account, patience=HANDOFF)
            stage.claim("G10 D17", "a shard serves after a power cut, though its archive is away", answer[0] == 200, answer)


UNDER_RETRIES = [dead_shards_payers_retry, dead_shards_payees_are_paid]
SCENES = [
    *UNDER_RETRIES,
    what_a_dead_shard_leaves,
    cuts_at_the_seal,
    receiver_lost_before_the_seal,
    repair_under_changing_leaders,
    power_cut_without_archive,
]
