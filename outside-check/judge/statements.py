"""Statements list exactly the committed transfers, and look-ups agree with what the payers heard.

That a first page is fresh is judged with the balances, as a read.
"""

from collections import Counter, defaultdict
from itertools import pairwise

ALWAYS_FULL = 63  # a longer page may be short, but none may be empty
SLOW = 1  # seconds, after which any page may end short. A retry may get the page that an earlier attempt has begun


def judge(history, verdicts):
    pages = [line for line in history.lines["page"] if line["status"] == 200]
    entries = defaultdict(dict)
    resumes_at = defaultdict(set)
    slow = {(line["account"], line["cursor"]) for line in history.lines["page"] if line["end"] - line["start"] >= SLOW}
    for page in sorted(pages, key=lambda page: page["end"]):
        judge_page(page, (page["account"], page["cursor"]) in slow, entries[page["account"]], resumes_at, verdicts)
    if history.lines["page"]:
        for name, account in history.accounts.items():
            judge_statement(name, account, entries[name], verdicts)
    last = {(line["payer"], line["key"]): line for line in history.lines["look_up"] if line.get("last")}
    for line in last.values():
        verdicts.expect("look_ups", line["status"] in (200, 404), "a look-up got no answer at the end", line)
    for line in history.lines["look_up"]:
        judge_look_up(line, history.keys[line["payer"], line["key"]], verdicts)


def judge_page(page, was_slow, known, resumes_at, verdicts):
    listed, cursor = page["reply"]["entries"], page["reply"]["next"]
    numbers = [entry["sequence"] for entry in listed]
    in_order = len(listed) <= page["limit"] and all(a == b + 1 for a, b in pairwise(numbers))
    verdicts.expect("statements", in_order, "a page skips or repeats", page)
    expected = resumes_at[page["account"], page["cursor"]] if page["cursor"] else set()
    if cursor:
        fewest = page["limit"] if page["limit"] <= ALWAYS_FULL and not was_slow else 1
        verdicts.expect("statements", len(listed) >= fewest, "a page before the last is short", page)
    if page["cursor"]:
        follows = numbers and numbers[0] in expected
        verdicts.expect("statements", follows, "a page does not follow the one before", page)
    if numbers:
        verdicts.expect("statements", cursor or numbers[-1] == 1, "a statement ends early", page)
        resumes_at[page["account"], cursor].add(numbers[-1] - 1)
    for entry in listed:
        first = known.setdefault(entry["sequence"], entry)
        verdicts.expect("statements", entry == first, "an entry changed", first, entry)


def judge_statement(name, account, entries, verdicts):
    balance = 0
    for number, (sequence, entry) in enumerate(sorted(entries.items()), 1):
        balance += entry["amount"]
        if not verdicts.expect("statements", (sequence, entry["balance"]) == (number, balance), f"{name} jumps", entry):
            break
    listed = Counter((e["transfer"], e["amount"]) for n, e in entries.items() if n > bool(account.supply))
    made = Counter([(t.key, -t.total) for t in account.debits] + [(t.key, t.amount) for t in account.credits])
    verdicts.expect("statements", listed == made, f"{name} has extra or missing entries", listed - made, made - listed)
    for debit in account.debits:
        entry = entries.get(debit.commit["reply"]["sequence"], {})
        verdicts.expect("statements", entry.get("transfer") == debit.key, "a debit is misplaced", debit, entry)


def judge_look_up(line, rivals, verdicts):
    decided = [t for t in rivals if t.answers and t.answers[0]["reply"].get("code") != "idempotency_conflict"]
    if not decided:
        return
    first, reply = decided[0].answers[0], line["reply"]
    if line["status"] == 404:
        # A 404 promises nothing while things break. In the calm, every outcome must be found.
        verdicts.expect("look_ups", not line.get("last"), "not found", first, line)
    elif line["status"] == 200:
        fields = ("to", "amount", "balance", "sequence") if first["status"] == 201 else ("code",)
        if first["status"] == 201 and decided[0].opens_hold:
            fields = ("amount",)
            verdicts.expect("look_ups", reply["status"] == "held", "a hold was not found as one", first, line)
        agrees = all(reply.get(field) == first["reply"][field] for field in fields)
        verdicts.expect("look_ups", agrees, "a look-up gave another outcome", first, line)


def entries_of(history):
    """Each account's entries by sequence number, from all the pages that were read."""
    entries = defaultdict(dict)
    for page in history.lines["page"]:
        if page["status"] == 200:
            entries[page["account"]].update((entry["sequence"], entry) for entry in page["reply"]["entries"])
    return entries
