"""The costliest requests that one token may make within its limits. Another token's payments must go on."""

import re
import time
from asyncio import create_task, sleep
from pathlib import Path

from recorder import crowds
from recorder.opening import SUPPLY
from scenes.stage import Unstaged

HONEST = 2  # seconds in which an honest call must be answered
OTHERS_GO_ON = "G8 G12 D29"


def honest_calls(stage, text):
    return stage.served(OTHERS_GO_ON, text, stage.world.wallets, stage.nodes, HONEST)


async def open_shop(stage):
    """The accounts 1 and 2, in a currency whose transfers are only counted."""
    await stage.must("currency", "IDLE", SUPPLY)
    await stage.must("load", 2, "IDLE", "--balance", 10**9)


async def statements_of_a_busy_account(stage):
    """Each statement passes over thousands of entries that are not archived yet. The default rate allows 500 a second at each node."""
    nodes = await stage.found(3)
    await open_shop(stage)
    reader, till = await stage.make_token("read"), await stage.make_token("pay")
    with stage.without_archive():
        await stage.crowd(crowds.pay_and_retry, nodes[:1], till["token"], ["1"], ["2"], 2000, 4)
        async with honest_calls(stage, "a reader's statements hold up no payment"):
            await stage.crowd(crowds.ask_in_bursts, nodes, reader["token"], "/v1/accounts/2/entries?until=2020-01-01T00:00:00Z", 480, 1, 15)


async def audits_during_a_backup(stage):
    nodes = await stage.found(3)
    reader = await stage.make_token("read")
    for node in nodes:
        node.flag("slow").touch()
    async with stage.load():
        auditing = create_task(stage.crowd(crowds.ask_in_bursts, nodes, reader["token"], "/v1/audit", 2, 1 / 80, 30))
        await sleep(3)
        code, said = await stage.finish(stage.launch("backup"), 25)
        stage.claim("D26", "a reader's audits do not keep a backup from completing", code == 0, said)
        await auditing
    for node in nodes:
        node.flag("slow").unlink()


async def refunds_all_at_once(stage):
    nodes, each = await stage.found(3), 50_000
    await open_shop(stage)
    till = await stage.make_token("pay", rate=10**6)
    refunding = create_task(stage.crowd(crowds.sell_and_refund, nodes, till["token"], "1", "2", each, time.time() + 25, 45))
    await sleep(25)
    async with honest_calls(stage, "a shop's refunds hold up no other token's payment"):
        counted = await refunding
    stage.claim("G12 G21", "refunds that are sent together are each paid, once", counted[201] == each * len(nodes), counted)


async def at_its_worst(stage, what, how, token, *arguments):
    """The cluster has one shard, so no placement has a reason to move its lead."""
    leader, *_ = await stage.holders("")
    async with stage.served(OTHERS_GO_ON, f"{what} hold up no payment for a second", stage.world.wallets, stage.nodes, 1):
        counted = await stage.crowd(how, stage.nodes, token["token"], *arguments)
    if not counted[200]:
        raise Unstaged(f"none of the {what} was let in")
    now, *_ = await stage.holders("")
    stage.claim(OTHERS_GO_ON, f"{what} depose no leader", now == leader, [leader.name, now.name])


async def payments_with_the_most_fees(stage):
    await stage.found(3)
    await stage.must("currency", "IDLE", SUPPLY)
    await stage.must("load", 9, "IDLE", "--balance", 10**9)
    payees = [str(account) for account in range(2, 10)]
    await at_its_worst(stage, "payments with seven fees", crowds.pay_with_fees, await stage.make_token("pay"), "1", payees, 10_000, 10)


async def refills_all_at_once(stage):
    await stage.found(3)
    await stage.must("currency", "IDLE", SUPPLY)
    version = (await stage.order("GET", "/v1/currencies/IDLE/cashiers/version"))["version"]
    refill = ("PUT", f"/v1/currencies/IDLE/cashiers?version={version}", '{"balance": 1000}')
    await at_its_worst(stage, "refills of the cashiers", crowds.finish_bodies_at_once, await stage.make_token("reserve", "read"), *refill, 500)


async def burst_of_frames(stage, make, count, *scopes, **limits):
    nodes = await stage.found(3, flags=["--memory", "1GiB"])
    narrow = await stage.make_token(*scopes, **limits)
    async with honest_calls(stage, "one burst of frames holds up no payment"):
        counted = await stage.crowd(crowds.finish_frames_at_once, nodes, narrow["token"], make, count, time.time() + 8)
        await sleep(3)
    if not counted["understood"]:
        raise Unstaged("the nodes no longer speak the version of the protocol that these frames have")
    for node in nodes:
        peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) // 1024
        stage.claim("G12 G13 D29", "frames do not take a node past its --memory", peak <= 1024, [node.name, f"{peak} MiB"])


async def padded_refusals(stage):
    await burst_of_frames(stage, crowds.padded_refusal, 150, "open", payers=["7"])


async def huge_fee_lists(stage):
    await burst_of_frames(stage, crowds.huge_fee_list, 220, "pay", payers=["7"], payees=["8"])


SCENES = [statements_of_a_busy_account, audits_during_a_backup, refunds_all_at_once, payments_with_the_most_fees, refills_all_at_once]
SCENES += [padded_refusals, huge_fee_lists]
