"""`trust` after a power cut: beside a log whose end has been zeroed, and when the disk that it gave up returns."""

from asyncio import sleep
from pathlib import Path

from faults import network
from faults.node import BLOCK, Node, written
from recorder.opening import WALLET
from scenes.rollbacks import spending_again
from scenes.stage import Stage, Unstaged


def records_of(node: Node) -> dict[tuple[Path, int], bytes]:
    """What the node has logged, by segment and offset. A segment's first block has its label, and is left out."""
    segments = {path: path.read_bytes() for path in node.data.glob("log-*")}
    return {(path, span.start): content[span.start : span.stop] for path, content in segments.items() for span in written(content) if span.start}


async def zeroed_end_of_log(stage: Stage) -> None:
    """Two nodes have a payment. After a power cut one stays off, and the other's log has zeros from that payment on."""
    nodes = await stage.found(3, fence_apart=True)
    payer, payee, thief = await stage.accounts("", 3)
    async with stage.load():
        await sleep(3)
    await stage.await_archive()
    holder, zeroed, behind = await stage.holders("")
    with stage.with_log_marks_only():
        await stage.kill(behind, reboot=True)
        before = records_of(zeroed)
        await stage.pay(payer, payee, WALLET)
        await stage.kill(holder, zeroed, reboot=True)
    stage.delete_log_marks()
    if not (blocks := records_of(zeroed).keys() - before.keys()):
        raise Unstaged("the payment was not found in the log")
    for path, offset in blocks:
        with open(path, "r+b") as segment:
            segment.seek(offset)
            segment.write(bytes(BLOCK))
    async with spending_again(stage, "B1 B17 B18 N7", "a plain `trust` passes over a log that ends in zeros", payer, thief):
        await stage.start(zeroed, behind)
        for _ in range(2):
            await sleep(3)
            await stage.trust(holder)
        await sleep(3)
    _, said = await stage.command("status", token=stage.secret)
    stage.claim("D24 N7", "status names the broken log", "--broken-logs" in said and zeroed.name in said, said)
    await stage.start(holder)
    if await stage.has_stopped(holder, 5):
        await stage.take_back(holder)
    async with stage.load(nodes):
        await sleep(3)


async def given_up_disk_returns(stage: Stage) -> None:
    """It returns three times: at once, cut off at first, and after the others have restarted. Then it is taken back."""
    await stage.found(4, first=3)
    await stage.split_to(1)
    await stage.order("GET", "/readyz")
    lost, *_ = await stage.holders("0")
    rest = [node for node in stage.nodes if node is not lost]

    async def claim_kept() -> None:
        stage.claim("N8", "a node stops on a disk that was given up", await stage.has_stopped(lost, 15), lost.name)
        await lost.gone()
        erased, aside = set(logged.values()) - set(records_of(lost).values()), [path.name for path in lost.data.glob("rejected-*")]
        stage.claim("B18 N8", "nothing on that disk is erased", not erased and not aside, [len(erased), len(logged), aside])

    async with stage.load(), stage.load():
        await sleep(3)
        await stage.kill(lost, reboot=True)
        await stage.kill(*rest, reboot=True)
        logged = records_of(lost)
        await stage.start(*rest)
        await sleep(3)
        code, said = await stage.command("trust", "--lost", lost.name)
        stage.claim("G18 N8", "an admin's token runs no `trust`", code, said)
        _, said = await stage.command("trust", token=stage.secret)
        status, _ = await stage.api.read(stage.world.wallets[0], node=rest[0].name)
        stage.claim("N8", "without `--lost`, `trust` does nothing and names the disk", status != 200 and lost.name in said, [status, said])
        await stage.trust(lost, "--broken-logs")
        stage.claim("G10 N8", "the shards serve after `trust --lost`", await stage.await_service(rest), lost.name)
        await stage.start(lost)
        await claim_kept()
        with stage.cutting(network.between([lost], rest)):
            await stage.start(lost)
            await sleep(4)
        await claim_kept()
        await stage.await_empty(lost)
        await stage.kill(*rest)
        await stage.start(lost, *rest)
        await claim_kept()
        await stage.take_back(lost)
        stage.claim("N8", "a disk that is taken back rejoins", await stage.await_service(), lost.name)


SCENES = [zeroed_end_of_log, given_up_disk_returns]
