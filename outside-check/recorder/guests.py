"""Holders of tokens that are made and revoked under faults, and callers who should not get in at all.

A payment that its token does not allow is never sent again, so any money that it moved shows in the balances.
"""

import asyncio
import ssl
import time
from urllib.parse import urlsplit

import rights
from recorder import batches
from recorder.api import Api, insist, open_loop
from recorder.clients import Clients
from recorder.opening import SUPPLY
from recorder.web import Endpoint, is_dead

SCOPES = (["read"], ["pay", "balance"], ["pay", "balance"], ["reserve", "balance"], ["read", "pay"], ["admin"])
RATE = 20  # of a throttled token
PATIENCE = 5  # for a node to hang up


class Guests:
    def __init__(self, api, cluster, world):
        self.api, self.cluster, self.world, self.rng = api, cluster, world, api.rng
        self.draft = Clients(api, world).draft
        self.known = [(token, {"id": None, "scopes": []}) for token in (None, "pny_" + "0" * 64, "junk")]
        self.known += [(token, {"id": None, "scopes": []}) for token in cluster.get("foreign_tokens", ())]

    async def run(self, stop):
        path = f"/v1/currencies/{self.world.currency}"
        currency = await insist(lambda: self.api.call("reserve", "PUT", path, {"supply": SUPPLY}), (200,), tries=480)  # the faults may have begun
        self.reserve = currency["reserve"]
        loops = {self.visit: 2, self.come_back: 20, self.crowd: 0.1}
        if self.cluster.get("ca"):
            loops[self.knock_without_tls] = 1
        await asyncio.gather(*(open_loop(action, rate, stop) for action, rate in loops.items()))

    async def mint(self, **wish):
        status, reply = await self.api.call("mint", "POST", "/v1/tokens", {"name": "guest", **wish}, patience=8.0)
        return (reply["token"], {"id": reply["id"], **wish}) if status == 201 else None

    def holding(self, token):
        return Api({**self.cluster, "token": token}, self.api.writer, self.rng)

    async def visit(self):
        """Makes a token and uses it at every node. Mostly revokes it then, and tries the same connections again."""
        wish = {"scopes": self.rng.choice(SCOPES)}
        if "pay" in wish["scopes"] and self.rng.random() < 0.6:
            wish["payers"] = [self.rng.choice(self.world.wallets)]
        if not (minted := await self.mint(**wish)):
            return
        token, bearer = minted
        self.known.append(minted)
        api, quiet = self.holding(token), self.holding(token)
        allowed = next(action for action in rights.NEEDS if rights.allows(bearer, action))
        for actions in (list(rights.NEEDS), [allowed]):
            await asyncio.gather(*(self.attempt(api, bearer, self.rng.choice(actions), node) for node in api.nodes))
        node = self.rng.choice(list(api.nodes))
        used = time.time()
        await self.attempt(quiet, bearer, allowed, node)
        if self.rng.random() < 0.8:
            path = f"/v1/tokens/{bearer['id']}"
            await insist(lambda: self.api.call("revoke", "DELETE", path, patience=8.0, id=bearer["id"]), (200,))
            again = (self.attempt(api, bearer, allowed, node) for node in api.nodes)
            await asyncio.gather(self.await_hang_up(quiet.nodes[node], node, bearer, used), *again)
        api.close(), quiet.close()

    async def await_hang_up(self, endpoint, node, bearer, used):
        for reader, writer in endpoint.idle[:1]:
            start = time.time()
            try:
                await asyncio.wait_for(reader.read(), PATIENCE)
            except OSError:  # a timeout or a reset; the time tells which
                pass
            end = time.time()
            dead = end - start >= PATIENCE and await is_dead(reader, writer)
            self.api.writer.write("hang_up", node=node, id=bearer["id"], start=start, end=end, used=used, dead=dead)

    async def come_back(self):
        """Any token of any age, revoked or not; or a stranger."""
        token, bearer = self.rng.choice(self.known[: self.rng.choice((4, None, None))])
        api = self.holding(token)
        await self.attempt(api, bearer, self.rng.choice(list(rights.NEEDS)), None)
        api.close()

    async def attempt(self, api, bearer, action, node):
        key, payer, payee, amount = self.draft()
        own = bearer.get("payers", [None])[0]
        if own in (payer, payee):
            return
        payer = {"pay": own or payer, "pay_from_reserve": self.reserve}.get(action, payer)
        about = {"bearer": bearer, "action": action, "node": node}
        allowed = rights.allows(bearer, action)
        if action.startswith("pay") and allowed:
            return await api.transfer(key, payer, payee, amount, **about)
        if action == "batch_from_another" and allowed:
            return
        payment = ("POST", "/v1/transfers", {"from": payer, "to": payee, "amount": amount}, {"Idempotency-Key": key})
        request = {
            "read": ("GET", f"/v1/accounts/{payer}"),
            "statement": ("GET", f"/v1/accounts/{payer}/entries?limit=1"),
            "metrics": ("GET", "/metrics"),
            "batch_from_another": ("POST", batches.PATH, batches.body([(key, payer, payee, amount)])),
            "split": ("POST", "/v1/shards/split", {"prefix": "0000000"}),  # no such shard
            "list_tokens": ("GET", "/v1/tokens"),
        }.get(action, payment)
        await api.call("door", *request, **about)

    async def crowd(self):
        """Asks one node ten times as fast as a token may."""
        if not (minted := await self.mint(scopes=["read"], rate=RATE)):
            return
        api, node = self.holding(minted[0]), self.rng.choice(list(self.api.nodes))
        start, statuses = time.time(), []
        while time.time() < start + 3:
            status, _, _ = await api.nodes[node].call("GET", f"/v1/accounts/{self.reserve}", None, {}, 3)
            statuses.append(status)
            await asyncio.sleep(0.1 / RATE)
        api.close()
        self.api.writer.write("crowd", node=node, rate=RATE, start=start, end=time.time(), statuses=statuses)

    async def knock_without_tls(self):
        """The admin's own token, in the clear or in an older TLS."""
        node = self.rng.choice(self.cluster["nodes"])
        case = self.rng.choice(("http", "https"))
        endpoint = Endpoint(urlsplit(node["http"])._replace(scheme=case).geturl(), self.cluster["token"], None)
        if case == "https":
            endpoint.tls = ssl.create_default_context(cafile=self.cluster["ca"])
            endpoint.tls.maximum_version = ssl.TLSVersion.TLSv1_2
        status, _, _ = await endpoint.call("GET", "/v1/shards", None, {}, 1)
        endpoint.close()
        self.api.writer.write("without_tls", node=node["name"], case=case, status=status)
