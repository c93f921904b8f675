"""A top-up has one outcome, from the cashier under its payee's prefix; and payees and the reserve end with exactly what was paid."""

from collections import Counter, defaultdict

from ids import bits_of
from record import FINAL

BITS = 10


def judge(history, verdicts):
    attempts, paid = defaultdict(list), Counter()
    for line in history.lines["top_up"]:
        attempts[line["key"]].append(line)
    for sent in attempts.values():
        answers = [line for line in sent if line["status"] in FINAL]
        same = len(set(map(outcome, answers))) == 1
        if verdicts.expect("cashiers", same, "a top-up did not have one outcome", *sent) and answers[0]["status"] == 201:
            first = answers[0]
            paid[first["payee"]] += first["amount"]
            own = bits_of(first["reply"]["from"])[:BITS] == bits_of(first["payee"])[:BITS]
            verdicts.expect("cashiers", own and first["reply"]["balance"] >= 0, "the wrong cashier paid, or overdrew", first)
    last = {line["account"]: line for line in history.lines["topped_up"] if line["status"] == 200}
    for account, line in last.items():
        due = line["supply"] - paid.total() if "supply" in line else paid[account]
        verdicts.expect("cashiers", line["reply"]["balance"] == due, f"the balance should be {due}", line)
    if attempts:
        counted = paid and set(paid) <= set(last) and any("supply" in line for line in last.values())
        verdicts.expect("cashiers", counted, "nothing was paid, or an account could not be read at the end")


def outcome(line):
    return tuple(line["reply"].get(field) for field in ("code",) + ("from", "sequence", "balance") * (line["status"] == 201))
