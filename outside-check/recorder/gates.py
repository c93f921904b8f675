"""Holders of narrow tokens, which try each limit from both sides. What a token may not do is never sent again, so it shows if it was done."""

from asyncio import gather

import rights
from ids import new_account, new_key
from recorder import batches
from recorder.api import Api, open_loop
from recorder.opening import WALLET, fund

SCOPES = (["pay", "balance"], ["pay", "balance"], ["pay", "read"], ["open"], ["freeze"], ["read"], ["open", "pay", "freeze"])


class Gates:
    def __init__(self, api, world):
        self.api, self.world, self.rng = api, world, api.rng
        self.accounts = [new_account(self.rng) for _ in range(40)]

    async def run(self, stop):
        await fund(self.api, self.world.currency, self.accounts)
        await open_loop(self.visit, 2, stop)

    async def visit(self):
        payer, payee, stranger = self.rng.sample(self.accounts, 3)
        limits = {"payers": [payer], "payees": [payee], "max_amount": self.rng.randint(2, WALLET)}
        wish = {"scopes": self.rng.choice(SCOPES), **{name: limit for name, limit in limits.items() if self.rng.random() < 0.7}}
        if "pay" not in wish["scopes"]:  # limits on payments would be refused
            wish = {name: wish[name] for name in ("scopes", "payers") if name in wish}
        status, reply = await self.api.call("mint", "POST", "/v1/tokens", {"name": "gate", **wish}, patience=8.0)
        if status == 201:
            api, bearer = Api({**self.api.cluster, "token": reply["token"]}, self.api.writer, self.rng), {"id": reply["id"], **wish}
            parties = (payer, payee, stranger, limits["max_amount"])
            await gather(*(self.attempt(api, bearer, action, *parties) for action in rights.NARROW))
            api.close()

    async def attempt(self, api, bearer, action, payer, payee, stranger, most):
        allowed, about, key = rights.allows(bearer, action), {"bearer": bearer, "action": action}, new_key(self.rng)
        account = stranger if action.endswith(("on_a_stranger", "from_a_stranger", "open_a_stranger", "freeze_a_stranger")) else payer
        path, amount = f"/v1/accounts/{account}", most + action.startswith("dear")

        def refused(*request):
            return api.call("door", *request, {"Idempotency-Key": key}, **about)

        if action.startswith("open"):
            currency = self.world.currency
            await (api.open(account, currency, **about) if allowed else refused("PUT", path, {"currency": currency}))
        elif action.startswith("freeze"):
            status, seen = await self.api.read(account)
            if status == 200:
                change = {"frozen": not allowed, "version": seen["version"]}
                await (api.freeze(account, **change, **about) if allowed else refused("PATCH", path, change))
        elif action.startswith("release"):
            await (api.release(account, key, **about) if allowed else refused("DELETE", f"{path}/holds/{key}", None))
        elif "hold" in action:
            hold = {"account": account, "amount": amount, "expires_in_s": 1}
            await (api.hold(key, account, amount, 1, **about) if allowed else refused("POST", "/v1/holds", hold))
        else:
            terms = {"fees": [{"to": stranger if "stranger" in action else payee, "amount": 1}]} if "fee" in action else {}
            transfer = (key, account, stranger if action == "fare_to_a_stranger" else payee, amount - len(terms))
            body = dict(zip(("id", "from", "to", "amount"), transfer)) | terms
            if allowed:
                await api.transfer(*transfer, terms=terms, **about)
            elif action.startswith("batch"):
                await refused("POST", batches.PATH, {"transfers": [body]})
            else:
                await refused("POST", "/v1/transfers", {name: value for name, value in body.items() if name != "id"})
