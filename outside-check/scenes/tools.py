"""The command line and a refill, interrupted or cut off, and then run again as the documents say."""

import re
import signal
from asyncio import create_task, sleep

from ids import bits_of
from recorder.api import each
from recorder.opening import SUPPLY

ACCOUNTS, BALANCE = 60_000, 500


async def balance_of(stage, account):
    return (await stage.order("GET", f"/v1/accounts/{account}"))["balance"]


async def interrupted_load(stage):
    """The first run is paused as it funds, and what it had yet to send arrives while the second funds, as after a partition."""
    await stage.found(3)
    reserve = (await stage.order("PUT", "/v1/currencies/IDLE", {"supply": SUPPLY}))["reserve"]
    for count in range(ACCOUNTS, 4 * ACCOUNTS + 1, ACCOUNTS):
        await stage.must("load", count, "IDLE", "--timeout", "30s")
        await load_twice_at_once(stage, reserve, ["load", count, "IDLE", "--balance", BALANCE, "--timeout", "30s"], range(count - ACCOUNTS + 1, count + 1))


async def load_twice_at_once(stage, reserve, load, accounts):
    async def paused_once_it_funds():
        before, process = await balance_of(stage, reserve), stage.launch(*load)
        while process.poll() is None and await balance_of(stage, reserve) >= before and not await balance_of(stage, stage.rng.choice(accounts)):
            await sleep(0.002)
        process.send_signal(signal.SIGSTOP)
        return process

    async def check(account):
        balance = await balance_of(stage, account)
        stage.claim("D27", "a load pays each account once", balance == BALANCE, [account, balance])

    for node in stage.nodes:
        node.flag("drag").touch()
    first = await paused_once_it_funds()
    await sleep(5)
    second = await paused_once_it_funds()
    for process in (first, second):
        process.send_signal(signal.SIGCONT)
    for process in (first, second):
        await stage.finish(process)
    for node in stage.nodes:
        node.flag("drag").unlink()
    await sleep(5)
    code, said = await stage.command(*load)
    stage.claim("D27", "a load that is run again ends", code == 0, said)
    await each(stage.rng.sample(accounts, 1000), check)


async def interrupted_pay(stage):
    await stage.found(3)
    await stage.must("currency", "IDLE", SUPPLY)
    for account, interruption in enumerate((signal.SIGINT, signal.SIGTERM), 1):
        await stage.must("open", account, "IDLE")
        leader, *followers = await stage.holders("")
        # Beside paused followers the command would learn no routes, and send nothing.
        with stage.hanging(*followers):
            paying = stage.launch("pay", "reserve:IDLE", account, 250, nodes=[leader])
            await sleep(2)
            paying.send_signal(interruption)
            _, said = await stage.finish(paying)
        await sleep(3)
        keys = re.findall(r"[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f-]{21}", said)
        await stage.must("pay", "reserve:IDLE", account, 250, *(["--key", keys[0]] if keys else []))
        balance = await balance_of(stage, account)
        stage.claim("B3", "an interrupted payment prints the key with which it pays once", keys and balance == 250, [said, balance])


async def refill_into_a_pause(stage):
    """One shard is paused after a refill has read its cashiers, and before the reserve has paid them."""
    shards = await stage.found_two_shards_apart()
    reserve = (await stage.order("PUT", "/v1/currencies/TOP", {"supply": SUPPLY}))["reserve"]
    side = int(bits_of(reserve)[0])
    near, far = shards[side], shards[1 - side]

    def refill(balance, version):
        return stage.api.call("scene", "PUT", f"/v1/currencies/TOP/cashiers?version={version}", {"balance": balance}, node=near[0].name, patience=8)

    for turn in range(1, 5):
        await stage.order("PUT", "/v1/currencies/TOP/cashiers", {"balance": 10**turn})
        await stage.await_health()
        version = (await stage.order("GET", "/v1/currencies/TOP/cashiers/version"))["version"]
        for node in near:
            node.flag("drag").touch()
        refilling = create_task(refill(2 * 10**turn, version))
        await sleep(0.04 * turn)
        with stage.pausing(*far):
            await sleep(0.5)
            was_answered = refilling.done()
            status, reply = await refilling
            owed = (await stage.ask("GET", "/v1/status", at=near[0]))[1].get("receipts")
        for node in near:
            node.flag("drag").unlink()
        stage.claim("D27", "a refill is answered only once each cashier has the money", was_answered or status != 200 or not owed, [status, reply, owed])


SCENES = [interrupted_load, interrupted_pay, refill_into_a_pause]
