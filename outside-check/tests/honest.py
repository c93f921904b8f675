"""A tiny ledger that keeps every promise, and writes the record that its clients would."""

from collections import defaultdict
from datetime import UTC, datetime

from ids import key_of

RESERVE, ANN, BOB, GHOST = (f"00000000-0000-0000-0000-00000000000{n}" for n in range(1, 5))
SUPPLY = 1000


class Ledger:
    def __init__(self):
        self.lines, self.now, self.outcomes = defaultdict(list), 0.0, {}
        self.entries = {RESERVE: [], ANN: [], BOB: []}
        self.post(RESERVE, "mint", SUPPLY)
        self.note("currency", 201, {"code": "PNY", "supply": SUPPLY, "reserve": RESERVE})
        for account in (ANN, BOB):
            self.note("open", 201, {}, account=account, currency="PNY")

    def note(self, kind, status, reply, **about):
        self.now += 0.02
        line = {"node": "n1", "start": self.now - 0.01, "end": self.now, "status": status, "reply": reply, **about}
        self.lines[kind].append(line)
        return line

    def state(self, account):
        entries = self.entries[account]
        return {"sequence": len(entries), "balance": sum(entry["amount"] for entry in entries)}

    def post(self, account, key, amount, other=None):
        self.entries[account].append({"transfer": key, "amount": amount, "currency": "PNY", "counterparty": other, "time": stamp(self.now + 0.015)})
        self.entries[account][-1].update(self.state(account))

    def pay(self, key, payer, payee, amount, **about):
        replayed = (payer, key) in self.outcomes
        if not replayed:
            self.outcomes[payer, key] = (payee, amount), self.decide(key, payer, payee, amount)
        contents, (status, reply) = self.outcomes[payer, key]
        if contents != (payee, amount):
            status, reply = refusal("idempotency_conflict")
        about.update(key=key, payer=payer, payee=payee, amount=amount, replayed=replayed)
        return self.note("transfer", status, dict(reply), **about)

    def decide(self, key, payer, payee, amount):
        if payee not in self.entries:
            return refusal("unknown_account", field="to")
        if self.state(payer)["balance"] < amount:
            return refusal("insufficient_funds", **self.state(payer))
        self.post(payer, key, -amount, payee)
        self.post(payee, key, amount, payer)
        return 201, {"id": key, "status": "settled", "from": payer, "to": payee, "amount": amount, **self.state(payer)}

    def read(self, account, **about):
        reply = {"id": account, "currency": "PNY", "key": f"{key_of(account):016x}", **self.state(account)}
        reply.update(available=reply["balance"], frozen=False, version=0)
        return self.note("read", 200, reply, account=account, **about)

    def audit(self, **about):
        total = {"code": "PNY", "supply": SUPPLY, "balances": SUPPLY, "in_flight": 0}
        return self.note("audit", 200, {"currencies": [total]}, **about)

    def statement(self, account):
        reply = {"entries": [dict(entry) for entry in reversed(self.entries[account])], "next": None}
        return self.note("page", 200, reply, account=account, limit=100, cursor=None)

    def shards(self, *prefixes, epoch=1):
        shards = [{"prefix": prefix, "epoch": epoch, "replicas": ["n1", "n2", "n3"]} for prefix in prefixes]
        return self.note("shards", 200, {"shards": shards})

    def probe(self, wait=0.0):
        line = self.pay(f"probe at {self.now}", RESERVE, BOB, 1, probe="100")
        line["end"] = self.now = self.now + wait
        return line

    def fault(self, scope, nodes, seconds, do="fault", **about):
        about.update(do=do, scope=scope, nodes=nodes, at=self.now, until=self.now + seconds)
        self.lines["fault"].append(about)

    def close(self):
        for account in self.entries:
            self.read(account, last=True)
        self.audit(last=True)
        return self.lines


def refusal(code, **about):
    return 422, {"code": code, "detail": "pay with a new key", **about}


def stamp(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat()
