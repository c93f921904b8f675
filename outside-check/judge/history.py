"""Gathers the attempts in a record into transfers, and the transfers into accounts."""

from collections import defaultdict
from dataclasses import dataclass, field
from math import inf

from judge.lifetimes import gather_holds
from record import FINAL, contents


@dataclass(slots=True, eq=False)
class Transfer:
    """One key, from one payer, with one set of contents. The opening of a hold is one too, but debits nothing."""

    key: str
    payer: str
    payee: str
    amount: int
    terms: dict
    sent: float = inf  # when its first attempt began
    settled: float = inf  # when a client first heard `settled`
    answers: list = field(default_factory=list, repr=False)  # the final ones, earliest first
    commit: dict = None  # the first 201

    @property
    def legs(self):
        return [(self.payee, self.amount), *((fee["to"], fee["amount"]) for fee in self.terms.get("fees", ()))]

    @property
    def total(self):
        return sum(amount for _, amount in self.legs)

    @property
    def opens_hold(self):
        return "expires_in_s" in self.terms

    @property
    def code(self):
        """Why it was rejected, if it was."""
        return self.answers[0]["reply"].get("code") if self.answers else None


@dataclass(slots=True, eq=False)
class Credit:
    """One payee's part of a committed transfer."""

    transfer: Transfer
    amount: int

    key = property(lambda self: self.transfer.key)
    sent = property(lambda self: self.transfer.sent)
    settled = property(lambda self: self.transfer.settled)


@dataclass
class Account:
    currency: str = None
    asked: float = inf  # when somebody first asked to open it
    opened: float = inf  # when somebody first heard that it was open
    supply: int = 0  # what a reserve starts with, as its first change
    debits: list = field(default_factory=list)
    credits: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    holds: dict = field(default_factory=dict)  # those that were opened, by key


class History:
    def __init__(self, lines):
        self.lines = lines
        self.accounts = defaultdict(Account)
        self.keys = defaultdict(list)  # (payer, key) -> the rival transfers that used it
        self.supplies = {}
        self.gather_accounts()
        self.gather_transfers()
        gather_holds(self)

    def gather_accounts(self):
        for line in self.lines["currency"]:
            if line["status"] in (200, 201):
                code, supply = line["reply"]["code"], line["reply"]["supply"]
                self.supplies[code] = supply
                self.accounts[line["reply"]["reserve"]] = Account(code, -inf, line["end"], supply)
        for line in self.lines["open"]:
            account = self.accounts[line["account"]]
            account.currency, account.asked = account.currency or line["currency"], min(account.asked, line["start"])
            if line["status"] in (200, 201):
                account.currency, account.opened = line["currency"], min(account.opened, line["end"])
        for line in self.lines["read"]:
            self.accounts[line["account"]].reads.append(line)

    def gather_transfers(self):
        transfers = {}
        for line in sorted(self.lines["transfer"] + self.lines["hold"], key=lambda line: line["end"]):
            if not (transfer := transfers.get(same := contents(line))):
                transfer = transfers[same] = Transfer(*same[:4], line.get("terms", {}))
                self.keys[transfer.payer, transfer.key].append(transfer)
            transfer.sent = min(transfer.sent, line["start"])
            if line["status"] in FINAL:
                transfer.answers.append(line)
            if line["status"] != 201:
                continue
            if transfer.opens_hold:
                transfer.commit = transfer.commit or line
                continue
            if not transfer.commit:
                transfer.commit = line
                self.accounts[transfer.payer].debits.append(transfer)
                for payee, amount in transfer.legs:
                    self.accounts[payee].credits.append(Credit(transfer, amount))
            if line["reply"]["status"] == "settled":
                transfer.settled = min(transfer.settled, line["end"])
        self.transfers = list(transfers.values())
