"""Each key has one outcome, and the reason given for a rejection is true."""

from collections import defaultdict
from math import inf

from judge.timeline import Highest
from record import FINAL

CONFLICT = "idempotency_conflict"
TOO_OLD = "id_too_old"  # says that the key has no outcome, and never will
FORGOTTEN = 10  # seconds, well over the retry window of the local cluster


def outcome(line):
    reply = line["reply"]
    return (reply["sequence"], reply["balance"]) if line["status"] == 201 else reply.get("code")


def date(key):
    """A floor is a date: the millisecond that a UUIDv7 begins with."""
    return key[:13]


class Floors:
    """An account refuses only keys dated no later than one that it used, or that a payer used before it was open."""

    def __init__(self, history):
        self.accounts = history.accounts
        used = defaultdict(list)
        for transfer in history.transfers:
            if transfer.answers and outcome(transfer.answers[0]) != TOO_OLD:
                used[transfer.payer].append((transfer.sent, date(transfer.key)))
                if transfer.sent < self.opened(transfer.payer):
                    used[None].append((transfer.sent, date(transfer.key)))
        self.newest = defaultdict(lambda: Highest([], ""), {payer: Highest(keys, "") for payer, keys in used.items()})

    def opened(self, payer):
        return self.accounts[payer].opened if payer in self.accounts else inf

    def may_cover(self, transfer, when):
        inherited = self.newest[None].before(min(when, self.opened(transfer.payer)))
        return date(transfer.key) <= max(inherited, self.newest[transfer.payer].before(when))


def judge(history, verdicts):
    for rivals in history.keys.values():
        judge_key(rivals, verdicts)
    again = [line for line in history.lines["transfer"] if line.get("again")]
    for line in {(line["key"], line["payer"], line["payee"], line["amount"]): line for line in again}.values():
        verdicts.expect("forgotten", line["status"] in FINAL, "an old key got no outcome at the end", line)
    floors = Floors(history)
    for transfer in history.transfers:
        if verdicts.expect("mends", transfer.answers, "a transfer got no outcome even after the faults", transfer):
            judge_reason(transfer, history, floors, verdicts)


def judge_key(rivals, verdicts):
    for transfer in rivals:
        for later in transfer.answers[1:]:
            first = transfer.answers[0]
            promise = "forgotten" if later["start"] - first["end"] > FORGOTTEN else "once"
            verdicts.expect(promise, outcome(later) == outcome(first), "a retry got another outcome", first, later)
            if later["start"] > first["end"] and outcome(later) not in (CONFLICT, TOO_OLD):
                verdicts.expect("form", later.get("replayed"), "a retry was not marked as replayed", first, later)
    answered = [transfer for transfer in rivals if transfer.answers]
    if all(outcome(transfer.answers[0]) == TOO_OLD for transfer in answered):
        return
    winners = [transfer for transfer in answered if outcome(transfer.answers[0]) != CONFLICT]
    verdicts.expect("once", len(winners) <= 1, "one key had outcomes for two contents", *winners)
    if len(answered) == len(rivals):
        verdicts.expect("once", winners, "a key conflicted with nothing", *(t.answers[0] for t in rivals))


def judge_reason(transfer, history, floors, verdicts):
    """`insufficient_funds` needs the balances, and is judged with them."""
    first = transfer.answers[0]
    payer, payee = (history.accounts.get(account) for account in (transfer.payer, transfer.payee))
    may_exist = all(account and account.asked < first["end"] for account in (payer, payee))
    must_exist = may_exist and max(payer.opened, payee.opened) < transfer.sent
    if first["status"] == 201:
        true = may_exist and payer.currency == payee.currency
    else:
        true = {
            "unknown_account": not must_exist,
            "currency_mismatch": may_exist and payer.currency != payee.currency,
            "insufficient_funds": bool(payer) and payer.asked < inf,
            TOO_OLD: floors.may_cover(transfer, first["end"]),
            CONFLICT: True,
        }.get(outcome(first), False)
    verdicts.expect("reasons", true, "this outcome does not fit the accounts", first)
