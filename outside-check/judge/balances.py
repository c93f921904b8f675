"""Each account's answers must fit one sequence of changes, which respects real time.

A read and a debit's receipt both show the account at a sequence number: a *sighting*. Every debit's
number is known, so a sighting also says how many credits the account had by then, and their sum.
Those must include each credit that settled before it began, and none that was sent after it ended.
"""

from bisect import bisect_right
from collections import defaultdict
from itertools import pairwise
from math import inf
from typing import NamedTuple

from judge.timeline import Highest, Tally


class Sighting(NamedTuple):
    sequence: int
    balance: int
    start: float
    end: float
    is_debit: bool
    line: dict


def judge(history, verdicts):
    newest_entries = defaultdict(list)
    for page in history.lines["page"]:
        if page["status"] == 200 and not page["cursor"]:
            newest_entries[page["account"]].append(page)
    for name, account in history.accounts.items():
        seen = sorted(sightings(account, newest_entries[name]), key=lambda s: (s.sequence, s.end))
        judge_existence(account, verdicts)
        judge_order(account, seen, verdicts)
        judge_credits(account, seen, verdicts)
    judge_refusals(history, verdicts)


def sightings(account, pages):
    for line in account.reads:
        if line["status"] == 200:
            yield sighting(line["reply"], line["start"], line, False)
    for line in pages:
        yield sighting((line["reply"]["entries"] or [{"sequence": 0, "balance": 0}])[0], line["start"], line, False)
    for debit in account.debits:
        yield sighting(debit.commit["reply"], debit.sent, debit.commit, True)


def sighting(state, start, line, is_debit):
    return Sighting(state["sequence"], state["balance"], start, line["end"], is_debit, line)


def judge_existence(account, verdicts):
    known = min([account.opened] + [line["end"] for line in account.reads if line["status"] == 200])
    for line in account.reads:
        if line["status"] == 404:
            verdicts.expect("fresh", line["start"] <= known, "an open account was not found", line)
    if known < inf:
        answered = any(line.get("last") and line["status"] == 200 for line in account.reads)
        verdicts.expect("kept", answered, "an account could not be read at the end", account.reads[-1:])


def judge_order(account, seen, verdicts):
    answered = Highest([(s.end, s.sequence) for s in seen], otherwise=0)
    for s in seen:
        verdicts.expect("funds", s.balance >= 0, "a balance was negative", s.line)
        floor = answered.before(s.start)
        if s.is_debit:
            verdicts.expect("kept", s.sequence > floor, f"a debit came after change {floor} was seen", s.line)
        else:
            verdicts.expect("fresh", s.sequence >= floor, f"a read began after change {floor} was seen", s.line)
    for a, b in pairwise(s for s in seen if s.is_debit):
        verdicts.expect("owner", a.sequence != b.sequence, "two debits spent the same balance", a.line, b.line)


def judge_credits(account, seen, verdicts):
    debited = Tally((t.commit["reply"]["sequence"], t.total) for t in account.debits)
    settled = Tally((t.settled, t.amount) for t in account.credits)
    sent = Tally((t.sent, t.amount) for t in account.credits)
    unused = defaultdict(list)
    for credit in sorted(account.credits, key=lambda t: t.settled):
        unused[credit.amount].append(credit)

    before, had, had_sum = None, 0, 0
    for s in seen:
        debits, spent = debited.before(s.sequence + 1)
        has, has_sum = s.sequence - debits - bool(account.supply), s.balance + spent - account.supply
        least, most = settled.before(s.start), sent.before(s.end)
        fits = has >= least[0] and has_sum >= least[1]
        verdicts.expect("fresh", fits, f"credits {has, has_sum} lack some of the settled {least}", s.line)
        fits = has <= most[0] and has_sum <= most[1]
        verdicts.expect("funds", fits, f"credits {has, has_sum} exceed all that were sent, {most}", s.line)
        fits = explains(unused, has - had, has_sum - had_sum, s.end)
        verdicts.expect("kept", fits, "no credits explain the change between these", before and before.line, s.line)
        if s.line.get("last"):
            fits = (has, has_sum) == sent.before(inf) and debits == len(account.debits)
            verdicts.expect("kept", fits, f"the last read has credits {has, has_sum}, not {sent.before(inf)}", s.line)
        before, had, had_sum = s, has, has_sum


def explains(unused, count, total, by):
    """Whether `count` credits can add up to `total`. A lone one must be a real one, used only once."""
    if count != 1:
        return total >= count > 0 or total == count == 0
    credit = next((credit for credit in unused[total] if credit.sent < by), None)
    if credit:
        unused[total].remove(credit)
    return credit is not None


def judge_refusals(history, verdicts):
    """A balance falls only at a debit, so its lowest point in a while is at the start or after a debit."""
    refused = defaultdict(list)
    for transfer in history.transfers:
        if transfer.code == "insufficient_funds":
            refused[transfer.payer].append(transfer)
    for payer, transfers in refused.items():
        if not (account := history.accounts.get(payer)):
            continue
        seen = list(sightings(account, []))
        latest = Highest([(s.end, (s.sequence, s.balance)) for s in seen], otherwise=(0, account.supply))
        debits = sorted((s.sequence, s.balance, s.start) for s in seen if s.is_debit)
        credited = Tally((t.settled, t.amount) for t in account.credits)
        debited = Tally((t.sent, t.total) for t in account.debits)
        for transfer in transfers:
            line = transfer.answers[0]
            sequence, balance = latest.before(transfer.sent)
            later = range(bisect_right(debits, (sequence, inf)), len(debits))
            lows = (debits[n][1] for n in later if debits[n][2] < line["end"])
            others = (hold for key, hold in account.holds.items() if key != transfer.terms.get("hold"))
            needed = transfer.total + sum(hold.amount for hold in others if hold.may_be_open(transfer.sent, line["end"]))
            could_be_short = balance < needed or any(low < needed for low in lows)
            surely_had = account.supply + credited.before(transfer.sent)[1] - debited.before(line["end"])[1]
            true = could_be_short and surely_had < needed
            verdicts.expect("reasons", true, "the payer had enough all the while", line)
