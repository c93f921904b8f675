"""Answers, look-ups and entries repeat a transfer's terms. That each fee is paid once is judged with the balances."""

from judge.statements import entries_of

TERMS = ("reference", "fees", "refund_of", "hold")
PAYEES_SEE = ("reference", "refund_of")


def terms_in(reply, names=TERMS):
    return {name: reply[name] for name in names if name in reply}


def judge(history, verdicts):
    def expect(shown, due, breach, *evidence):
        if shown or due:
            verdicts.expect("terms", shown == due, f"{breach} has the terms {shown}, and not {due}", *evidence)

    for line in history.lines["transfer"]:
        if line["status"] == 201:
            expect(terms_in(line["reply"]), line.get("terms", {}), "an answer", line)
    for line in history.lines["look_up"]:
        for paid in history.keys.get((line["payer"], line["key"]), ()):
            if line["status"] == 200 and paid.commit:
                expect(terms_in(line["reply"]), terms_in(paid.terms), "a look-up", line)
    for name, entries in entries_of(history).items():
        account = history.accounts.get(name)
        due = {(debit.key, -debit.total): debit.terms for debit in account.debits} if account else {}
        for credit in account.credits if account else ():
            due[credit.key, credit.amount] = terms_in(credit.transfer.terms, PAYEES_SEE)
        for entry in entries.values():
            expect(terms_in(entry), due.get((entry["transfer"], entry["amount"]), {}), f"an entry of {name}", entry)
