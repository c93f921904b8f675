"""The ledger's requests. Each goes to a random node unless one is named, and into the record."""

import asyncio
import re
import time

from record import FINAL
from recorder.web import Endpoint

Answer = tuple[int, dict | None]
VERSIONED = re.compile(r"(/v1/nodes/[^/?]+|/v1/policy|/v1/currencies/\w+/cashiers)(/drain|/release)?")
MAX_MISMATCHES = 5
PROBE_TIMEOUT = 5.0  # seconds, as docs/guides/deploy.md says


class Api:
    def __init__(self, cluster, writer, rng):
        token, ca = cluster["token"], cluster.get("ca")
        self.nodes = {node["name"]: Endpoint(node["http"], token, ca) for node in cluster["nodes"]}
        self.cluster, self.writer, self.rng = cluster, writer, rng

    async def call(self, kind, method, path, body=None, headers=None, patience=3.0, node=None, **about):
        node = node or self.rng.choice(list(self.nodes))
        start = time.time()
        status, reply, heard = await self.nodes[node].call(method, path, body, headers or {}, patience)
        if heard.get("idempotent-replayed") == "true":
            about["replayed"] = True
        self.writer.write(kind, node=node, start=start, end=time.time(), status=status, reply=reply, **about)
        return status, reply

    async def operate(self, kind: str, method: str, path: str, body: object = None, **about) -> Answer:
        """As `call`, but an order or a refill names the version that was read just before it, and reads again after a mismatch."""
        if method == "GET" or not (subject := VERSIONED.fullmatch(path)):
            return await self.call(kind, method, path, body, **about)
        for _ in range(MAX_MISMATCHES):
            status, reply = await self.call("version", "GET", f"{subject[1]}/version", **about)
            if status == 200:
                status, reply = await self.call(kind, method, f"{path}?version={reply['version']}", body, **about)
            if status != 409 or reply["code"] != "version_mismatch":
                break
        return status, reply

    def close(self):
        for endpoint in self.nodes.values():
            endpoint.close()

    def transfer(self, key, payer, payee, amount, wait="settled", **about):
        body = {"from": payer, "to": payee, "amount": amount, "wait": wait, **about.get("terms", {})}
        about.update(key=key, payer=payer, payee=payee, amount=amount)
        return self.call("transfer", "POST", "/v1/transfers", body, {"Idempotency-Key": key}, **about)

    def hold(self, key, account, amount, seconds, **about):
        terms = {"expires_in_s": seconds}
        about.update(key=key, payer=account, payee=account, amount=amount, terms=terms)
        body = {"account": account, "amount": amount, **terms}
        return self.call("hold", "POST", "/v1/holds", body, {"Idempotency-Key": key}, **about)

    def resend(self, line, **about):
        """Another attempt at the transfer or the hold in that line of the record."""
        if line["kind"] == "hold":
            return self.hold(line["key"], line["payer"], line["amount"], line["terms"]["expires_in_s"], **about)
        if "terms" in line:
            about["terms"] = line["terms"]
        return self.transfer(line["key"], line["payer"], line["payee"], line["amount"], **about)

    def release(self, account, key, **about):
        return self.call("release", "DELETE", f"/v1/accounts/{account}/holds/{key}", account=account, key=key, **about)

    def freeze(self, account, frozen, version, **about):
        body = {"frozen": frozen, "version": version}
        return self.call("freeze", "PATCH", f"/v1/accounts/{account}", body, account=account, **body, **about)

    def open(self, account, currency, **about):
        body = {"currency": currency}
        return self.call("open", "PUT", f"/v1/accounts/{account}", body, account=account, currency=currency, **about)

    def read(self, account, **about):
        return self.call("read", "GET", f"/v1/accounts/{account}", account=account, **about)

    def page(self, account, limit, cursor=None, **about):
        path = f"/v1/accounts/{account}/entries?limit={limit}" + (f"&cursor={cursor}" if cursor else "")
        return self.call("page", "GET", path, account=account, limit=limit, cursor=cursor, **about)

    def look_up(self, payer, key, **about):
        return self.call("look_up", "GET", f"/v1/accounts/{payer}/transfers/{key}", payer=payer, key=key, **about)

    def audit(self, **about):
        return self.call("audit", "GET", "/v1/audit", patience=8.0, **about)

    def health(self, **about):
        return self.call("status", "GET", "/v1/status", **about)

    def ready(self, node):
        return self.call("ready", "GET", "/readyz", node=node, patience=PROBE_TIMEOUT)

    async def serves(self, node: str) -> Answer:
        return await self.call("serves", "GET", "/servez", node=node, patience=PROBE_TIMEOUT)

    def shards(self, node=None, patience=0.5):
        return self.call("shards", "GET", "/v1/shards", patience=patience, node=node)


async def insist(request, statuses=FINAL, tries=20):
    """Repeats `request()` until it gets one of `statuses`. None if it never does."""
    for _ in range(tries):
        status, reply = await request()
        if status in statuses:
            return reply
        await asyncio.sleep(0.25)
    return None


async def each(items, action, at_once=64):
    queue = iter(items)

    async def work():
        for item in queue:
            await action(item)

    await asyncio.gather(*(work() for _ in range(at_once)))


async def open_loop(action, rate, stop, limit=1000):
    """Starts `action()` at a steady rate, whatever became of the earlier ones, until `stop` is set."""
    running = set()
    due = time.time()
    async with asyncio.TaskGroup() as group:
        while not stop.is_set():
            due = max(due + 1 / rate, time.time() - 0.1)
            await asyncio.sleep(due - time.time())
            if len(running) < limit:
                task = group.create_task(action())
                running.add(task)
                task.add_done_callback(running.discard)
