"""Each key has one outcome, and the reason given for a rejection is true."""

from math import inf

from record import FINAL

CONFLICT = "idempotency_conflict"
FORGOTTEN = 10  # seconds, well over the retry window of the local cluster


def outcome(line):
    reply = line["reply"]
    return (reply["sequence"], reply["balance"]) if line["status"] == 201 else reply.get("code")


def judge(history, verdicts):
    for rivals in history.keys.values():
        judge_key(rivals, verdicts)
    again = [line for line in history.lines["transfer"] if line.get("again")]
    for line in {(line["key"], line["payer"], line["payee"], line["amount"]): line for line in again}.values():
        verdicts.expect("forgotten", line["status"] in FINAL, "an old key got no outcome at the end", line)
    for transfer in history.transfers:
        if verdicts.expect("mends", transfer.answers, "a transfer got no outcome even after the faults", transfer):
            judge_reason(transfer, history, verdicts)


def judge_key(rivals, verdicts):
    for transfer in rivals:
        for later in transfer.answers[1:]:
            first = transfer.answers[0]
            promise = "forgotten" if later["start"] - first["end"] > FORGOTTEN else "once"
            verdicts.expect(promise, outcome(later) == outcome(first), "a retry got another outcome", first, later)
            if later["start"] > first["end"] and outcome(later) != CONFLICT:
                verdicts.expect("form", later.get("replayed"), "a retry was not marked as replayed", first, later)
    answered = [transfer for transfer in rivals if transfer.answers]
    if not answered:
        return
    winners = [transfer for transfer in answered if outcome(transfer.answers[0]) != CONFLICT]
    verdicts.expect("once", len(winners) <= 1, "one key had outcomes for two contents", *winners)
    if len(answered) == len(rivals):
        verdicts.expect("once", winners, "a key conflicted with nothing", *(t.answers[0] for t in rivals))


def judge_reason(transfer, history, verdicts):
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
            CONFLICT: True,
        }.get(outcome(first), False)
    verdicts.expect("reasons", true, "this outcome does not fit the accounts", first)
