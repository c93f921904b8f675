"""Once the faults are over: learns every outcome, and then asks for everything that the ledger holds."""

import asyncio

import record
from recorder.api import Api, each, insist

SAMPLE = 20_000


async def close_books(api, lines):
    await read_books(api, lines)
    await count_copies(api)
    await check_nothing_is_stuck(api)
    await count_copies(api)


async def learn_outcomes(api: Api, lines: dict, tries: int = 20) -> dict:
    """Sends again whatever has no outcome yet. Returns an attempt at each transfer and hold, by its contents."""
    attempts = lines["transfer"] + lines["hold"]
    sent = {record.contents(line): line for line in attempts}
    known = {record.contents(line) for line in attempts if line["status"] in record.FINAL}
    await each([line for transfer, line in sent.items() if transfer not in known], lambda line: insist(lambda: api.resend(line), tries=tries))
    return sent


async def read_books(api, lines):
    sent = await learn_outcomes(api, lines)

    def resend(transfer, **about):
        return insist(lambda: api.resend(sent[transfer], **about))

    await await_credits(api)

    # Balances come before the last resends, which would put a lost transfer back.
    accounts = {line["account"] for line in lines["open"]}
    accounts |= {line["reply"]["reserve"] for line in lines["currency"] if line["status"] in (200, 201)}
    await each(sorted(accounts), lambda account: insist(lambda: api.read(account, last=True), (200, 404)))
    await insist(lambda: api.audit(last=True), (200,))
    sample = api.rng.sample(sorted(sent), min(SAMPLE, len(sent)))
    await each(sample, lambda transfer: resend(transfer, again=True))
    await each(sorted(accounts), lambda account: read_whole_statement(api, account))
    await each(sample[:3000], lambda t: insist(lambda: api.look_up(t[1], t[0], last=True), (200, 404)))


async def await_credits(api):
    for _ in range(30):
        status, reply = await api.audit()
        if status == 200 and not any(total["in_flight"] for total in reply["currencies"]):
            return
        await asyncio.sleep(1)


async def read_whole_statement(api, account):
    cursor = None
    while True:
        reply = await insist(lambda: api.page(account, 100, cursor, last=True), (200, 404))
        if not reply or not (cursor := reply.get("next")):
            return


async def count_copies(api):
    """The documents give no time for the last copy to go. This waits 30 s."""
    for _ in range(60):
        status, reply = await api.health()
        if status == 200 and reply["health"] == "ok" and not spare_copies(reply):
            break
        await asyncio.sleep(0.5)
    api.writer.write("copies", spare=spare_copies(reply) if status == 200 else None, seen=reply)


def spare_copies(status):
    return sum(node["replicas"] for node in status["nodes"]) - 3 * len(status["shards"])


async def check_nothing_is_stuck(api):
    """A shard with an open handoff refuses another, so merging all into one shows that none is left."""
    prefixes = None
    for _ in range(150 * 2 ** (record.depths_of(api.cluster)[1] - record.DEPTH)):
        status, reply = await api.shards()
        if status == 200:
            prefixes = [shard["prefix"] for shard in reply["shards"]]
            if prefixes == [""]:
                break
            await api.call("fold", "POST", "/v1/shards/merge", {"prefix": max(prefixes, key=len)})
        await asyncio.sleep(0.2)
    api.writer.write("folded", prefixes=prefixes)
