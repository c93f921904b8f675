"""The statements give each change its exact place, and every answer must agree with those places and with real time.

balances.py needs no statement, and so can only count and add up an account's credits. Here each is the one with its key.
A payee's entry also shows that the payer's was made, so this compares accounts with each other too.
"""

from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from math import inf

from judge.balances import sighting, sightings
from judge.lifetimes import ROUNDING, find, seconds, skews_most_clocks
from judge.statements import entries_of
from judge.timeline import Highest


@dataclass(slots=True)
class Change:
    entry: dict
    transfer: object
    made_by: float  # when somebody first had an answer that shows it made

    sequence = property(lambda self: self.entry["sequence"])
    is_debit = property(lambda self: self.entry["amount"] < 0)


def judge(history, verdicts):
    statements = entries_of(history)
    changes = {name: place(name, history, entries, verdicts) for name, entries in statements.items() if name in history.accounts}
    seen = gather_sightings(history)
    narrow_times(history, changes, seen)
    skews = [fault["at"] for fault in history.lines["fault"] if skews_most_clocks(fault) or fault["do"] == "all_clocks_behind"]
    for name, placed in changes.items():
        judge_order(placed, seen[name], statements[name], verdicts)
        judge_dates(placed, min(skews, default=inf), verdicts)
        judge_freezes(history, placed, seen[name], verdicts)


def place(name, history, entries, verdicts):
    """Pairs each entry with its transfer. That none is extra or missing is judged with the statements."""
    account, due = history.accounts[name], defaultdict(list)
    for debit in account.debits:
        due[debit.key, -debit.total].append((debit, debit.payee))
    for credit in account.credits:
        due[credit.key, credit.amount].append((credit.transfer, credit.transfer.payer))
    placed = []
    for _, entry in sorted(entries.items()):
        if fitting := due.get((entry["transfer"], entry["amount"])):
            transfer = next((transfer for transfer, other in fitting if other == entry["counterparty"]), None)
            named = transfer and entry["currency"] == account.currency
            if verdicts.expect("statements", named, f"an entry of {name} has the wrong counterparty or currency", entry):
                placed.append(Change(entry, transfer, transfer.commit["end"] if entry["amount"] < 0 else transfer.settled))
    return placed


def gather_sightings(history):
    """Besides reads and first pages, the account is shown by a freeze, by a repeated opening, and by a rejection for lack of funds."""
    pages = defaultdict(list)
    for page in history.lines["page"]:
        if page["status"] == 200 and not page["cursor"]:
            pages[page["account"]].append(page)
    seen = {name: [s for s in sightings(account, pages[name]) if not s.is_debit] for name, account in history.accounts.items()}
    for line in history.lines["freeze"] + history.lines["open"]:
        if line["status"] == 200 and "sequence" in line["reply"] and line["account"] in seen:
            seen[line["account"]].append(sighting(line["reply"], line["start"], line, False))
    for transfer in history.transfers:
        line = next((line for line in transfer.answers if line["status"] == 422 and "sequence" in line["reply"]), None)
        if line and transfer.payer in seen:
            seen[transfer.payer].append(sighting(line["reply"], transfer.sent, line, False))
    return seen


def narrow_times(history, changes, seen):
    """A change was made by the time that a later one was seen, and a debit by the time that any of its credits was."""
    found, settled = {}, {}
    for line in history.lines["look_up"]:
        if line["status"] == 200:
            for known in (found, settled) if line["reply"]["status"] == "settled" else (found,):
                known[line["payer"], line["key"]] = min(known.get((line["payer"], line["key"]), inf), line["end"])
    for debits_too in (False, True):
        for name, placed in changes.items():
            latest, by = sorted((s.sequence, s.end) for s in seen[name]), inf
            for change in reversed(placed):
                while latest and latest[-1][0] >= change.sequence:
                    by = min(by, latest.pop()[1])
                key = change.transfer.payer, change.transfer.key
                change.made_by = by = min(by, change.made_by, (found if change.is_debit else settled).get(key, inf))
                if not debits_too:
                    found[key] = min(found.get(key, inf), by)


def judge_order(placed, seen, entries, verdicts):
    made = Highest([(change.made_by, change.sequence) for change in placed], otherwise=0)
    asked = Highest([(change.sequence, change.transfer.sent) for change in placed], otherwise=-inf)
    for change in placed:
        in_time = change.transfer.sent < change.made_by
        verdicts.expect("places", in_time, "a change comes before one that was seen before it was sent", change.entry, change.transfer)
    for s in seen:
        promise = "shortfall" if s.line["status"] == 422 else "places"
        balance = entries.get(s.sequence, {}).get("balance") if s.sequence else 0
        verdicts.expect(promise, s.balance == balance, f"the statement has {balance} at that sequence", s.line)
        floor = made.before(s.start)
        verdicts.expect(promise, s.sequence >= floor, f"change {floor} had been made before this was sent", s.line)
        verdicts.expect(promise, asked.before(s.sequence + 1) < s.end, "it shows a change that had not been sent", s.line)


def judge_dates(placed, skewed_from, verdicts):
    """Once most clocks have been wrong, the documents let dates be wrong for ten minutes. A minority excuses nothing."""
    for change in placed:
        if change.made_by < skewed_from:
            date = seconds(change.entry["time"])
            early, late = change.transfer.sent - date, date - change.made_by
            verdicts.longest["dates"] = max(verdicts.longest["dates"], early, late)
            off = f"{max(early, late):.3f} s {'early' if early > late else 'late'}"
            verdicts.expect("dates", max(early, late) <= ROUNDING, f"an entry is dated {off}", change.entry, change.transfer)


def judge_freezes(history, placed, seen, verdicts):
    """An answer has a version and a sequence of one moment, so a debit between two of one frozen version was made while frozen."""
    states = sorted((s.line["reply"]["version"], s.sequence, s.line["reply"]["frozen"]) for s in seen if "version" in s.line["reply"])
    debits = {change.sequence: change.transfer for change in placed if change.is_debit}
    for before, after in pairwise(states if states and states[-1][0] else ()):
        verdicts.expect("frozen", before[1] <= after[1], "a later version has an earlier sequence", before, after)
        for sequence in range(before[1] + 1, after[1] + 1) if before[2] and before[0] == after[0] else ():
            if debit := debits.get(sequence):
                hold = find(history, debit.payer, debit.terms.get("hold"))
                verdicts.expect("frozen", hold and debit.total <= hold.amount, "an account paid while it was frozen", debit.commit)
