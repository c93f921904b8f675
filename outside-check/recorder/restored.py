"""Asks a cluster that was restored from a backup for everything that it holds, and sends it old keys again."""

import time

from record import FINAL
from recorder.api import each, insist

SAMPLE = 2000


async def read_restored(api, backup, lines):
    def ask(method, path, body=None, headers=None, statuses=(200, 404)):
        """Only what is learnt goes into the record, since the pages would double its size."""

        async def request():
            return (await api.rng.choice(list(api.nodes.values())).call(method, path, body, headers or {}, 8.0))[:2]

        return insist(request, statuses)

    async def read(account):
        path, entries, cursor = f"/v1/accounts/{account}", [], ""
        while cursor is not None and (page := await ask("GET", f"{path}/entries?limit=100{cursor}")):
            entries += ([entry[field] for field in ("sequence", "transfer", "amount", "balance")] for entry in page.get("entries", ()))
            cursor = page.get("next") and f"&cursor={page['next']}"
        reply = await ask("GET", path)
        api.writer.write("restored", backup=backup, account=account, reply=reply, entries=entries[::-1], at=time.time())

    async def resend(line):
        body = {"from": line["payer"], "to": line["payee"], "amount": line["amount"], **line.get("terms", {})}
        reply = await ask("POST", "/v1/transfers", body, {"Idempotency-Key": line["key"]}, statuses=FINAL)
        api.writer.write("restored_retry", backup=backup, first=line["reply"], reply=reply)

    for _ in range(100):
        audit = await ask("GET", "/v1/audit")
        if not audit or not any(total["in_flight"] for total in audit["currencies"]):
            break
    api.writer.write("restored_audit", backup=backup, reply=audit)
    await each(sorted({line["account"] for line in lines["read"] if line.get("last")}), read)
    began = next(line["start"] for line in lines["backup"] if line["name"] == backup)
    old = sorted((line for line in lines["transfer"] if line["status"] in FINAL and line["end"] < began), key=lambda line: line["end"])
    await each(old[-SAMPLE:] + api.rng.sample(old, min(SAMPLE, len(old))), resend)
