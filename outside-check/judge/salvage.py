"""A salvaged ledger has all that was answered outside the exposed windows, pays no key twice, and adds up.

Its books are read twice: before the line `resent`, and after every key has been sent again.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from math import inf

from ids import bits_of
from judge.feed import last_statements
from judge.history import History
from judge.lifetimes import seconds
from judge.outcomes import outcome
from judge.verdicts import Verdicts

IsSafe = Callable[[str, float], bool]


def judge(history: History, verdicts: Verdicts) -> None:
    lines = history.lines
    if not lines["resent"]:
        return
    [salvage], [resent] = lines["salvage"], lines["resent"]
    report = salvage["report"]

    def is_safe(account: str, answered: float) -> bool:
        windows = (seconds(exposed["since"]) for exposed in report["exposed"] if bits_of(account).startswith(exposed["prefix"].rstrip("*")))
        return answered < min(windows, default=salvage["until"])

    for since, until in ((salvage["until"], resent["at"]), (resent["at"], inf)):
        statements = last_statements(lines, since, until)
        reads = {line["account"]: line["reply"] for line in lines["read"] if line.get("last") and line["status"] == 200 and since < line["start"] < until}
        judge_books(statements, reads, report, history, verdicts)
        judge_kept(statements, reads, is_safe, history, verdicts)
    rebuilt = {(payment["from"], payment["key"]): [payment, *payment.get("fees", ())] for payment in report["rebuilt"]}
    for transfer in history.transfers:
        if not verdicts.expect("N31", transfer.answers and transfer.answers[-1]["start"] > resent["at"], "a resent key got no outcome", transfer):
            continue
        first, last = transfer.answers[0], transfer.answers[-1]
        if is_safe(transfer.payer, first["end"]):
            verdicts.expect("N30", outcome(last) == outcome(first), "a retry from outside the windows got another outcome", first, last)
        if not transfer.opens_hold and outcome(last) != "idempotency_conflict":
            debits = [entry for entry in statements[transfer.payer].values() if entry["transfer"] == transfer.key and entry["amount"] < 0]
            told = [(last["reply"]["sequence"], -transfer.total)] if last["status"] == 201 else []
            verdicts.expect("N31", [(entry["sequence"], entry["amount"]) for entry in debits] == told, "a resent key's outcome is not what it paid", last, debits)
        if len(history.keys[transfer.payer, transfer.key]) > 1:
            continue
        if legs := rebuilt.get((transfer.payer, transfer.key)):
            is_partly_paid = Counter((leg["to"], leg["amount"]) for leg in legs) < Counter(transfer.legs)
            is_true = outcome(last) == "idempotency_conflict" if is_partly_paid else last["status"] == 201 and last.get("replayed")
            verdicts.expect("N31 N49", is_true, "a rebuilt payment's retry is not answered by its credits", legs, last)
        else:
            verdicts.expect("N31", outcome(last) != "idempotency_conflict", "a key conflicts with itself", first, last)


def judge_books(statements: dict, reads: dict, report: dict, history: History, verdicts: Verdicts) -> None:
    losses, sums, closers = {currency["loss_account"] for currency in report["currencies"]}, Counter(), defaultdict(list)
    for name, reply in reads.items():
        balance, adds_up, debits = 0, True, Counter()
        for number, (sequence, entry) in enumerate(sorted(statements[name].items()), 1):
            balance += entry["amount"]
            adds_up &= (sequence, entry["balance"]) == (number, balance) and balance >= 0
            if entry["amount"] < 0:
                debits[entry["transfer"]] += 1
                was_sent = any(-entry["amount"] <= transfer.total for transfer in history.keys.get((name, entry["transfer"]), ()))
                is_advance = name in losses or entry["counterparty"] in losses and history.accounts[name].supply
                verdicts.expect("N31", was_sent or is_advance, f"{name} is debited for a payment that it did not make", entry)
                if "hold" in entry:
                    closers["hold", name, entry["hold"]].append(entry)
                if "refund_of" in entry:
                    closers["refund", entry["counterparty"], entry["refund_of"]].append(entry)
            if entry["counterparty"] != name:
                sums[name if entry["amount"] < 0 else entry["counterparty"], entry["transfer"]] += entry["amount"]
        adds_up &= (reply["sequence"], reply["balance"]) == (len(statements[name]), balance) and 0 <= reply["available"] <= balance
        verdicts.expect("N31", adds_up, "a statement does not lead to its balance", reply)
        verdicts.expect("N31", max(debits.values(), default=0) <= 1, f"{name} has paid a key twice", debits.most_common(1))
    for payment, total in sums.items():
        verdicts.expect("N31", total == 0, f"a payment's credits differ from its debit by {total}", payment)
    for entries in closers.values():
        verdicts.expect("N31", len(entries) == 1, "a hold was captured, or a payment refunded, twice", *entries)
    for currency in report["currencies"]:
        total = sum(reply["balance"] for reply in reads.values() if reply["currency"] == currency["code"])
        whole = total == currency["supply"] == history.supplies[currency["code"]] and not currency["unexplained"]
        verdicts.expect("N31", whole, f"the accounts hold {total}", currency)


def judge_kept(statements: dict, reads: dict, is_safe: IsSafe, history: History, verdicts: Verdicts) -> None:
    credits = Counter((name, entry["counterparty"], entry["transfer"], entry["amount"]) for name, entries in statements.items() for entry in entries.values())
    for name, account in history.accounts.items():
        if is_safe(name, account.opened):
            verdicts.expect("N30", reads.get(name, {}).get("currency") == account.currency, f"the account {name} is lost")
        for debit in account.debits:
            if is_safe(name, debit.commit["end"]):
                receipt = debit.commit["reply"]
                entry = statements[name].get(receipt["sequence"], {})
                is_there = [entry.get(field) for field in ("transfer", "amount", "balance")] == [debit.key, -debit.total, receipt["balance"]]
                verdicts.expect("N30", is_there, "a payment from outside the windows is lost", debit.commit, entry)
                for (payee, amount), count in Counter(debit.legs).items():
                    verdicts.expect("N30", credits[payee, name, debit.key, amount] == count, f"{payee} is not credited exactly once", debit.commit)
    for line in history.lines["freeze"]:
        if line["status"] == 200 and is_safe(line["account"], line["end"]):
            told, now = line["reply"], reads.get(line["account"], {"version": -1})
            verdicts.expect("N30", now["version"] > told["version"] or now["version"] == told["version"] and now["frozen"] == told["frozen"], "a freeze is lost", line, now)
    for line in history.lines["capture"]:
        if is_safe(line["account"], line["confirmed"]):
            expected = "hold_not_open" if line["released"] else None
            verdicts.expect("N30", line["reply"] and line["reply"].get("code") == expected, "a hold or its release is lost", line)
