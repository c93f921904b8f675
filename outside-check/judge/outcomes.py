"""Each key has one outcome, and the reason given for a rejection is true."""

from math import inf

from record import FINAL, contents

CONFLICT = "idempotency_conflict"
FORGOTTEN = 10  # seconds, well over the retry window of the local cluster


def outcome(line):
    reply = line["reply"]
    if line["status"] != 201:
        return reply.get("code")
    return reply.get("expires_at") or (reply["sequence"], reply["balance"])


def judge(history, verdicts):
    for rivals in history.keys.values():
        judge_key(rivals, verdicts)
    again = [line for line in history.lines["transfer"] + history.lines["hold"] if line.get("again")]
    for line in {contents(line): line for line in again}.values():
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
    """`insufficient_funds` needs the balances, and is judged with them. Refunds, holds and freezes have judges of their own."""
    first = transfer.answers[0]
    payer = history.accounts.get(transfer.payer)
    parties = [payer, *(history.accounts.get(payee) for payee, _ in transfer.legs)]
    may_exist = all(account and account.asked < first["end"] for account in parties)
    must_exist = may_exist and max(account.opened for account in parties) < transfer.sent
    mixed = may_exist and any(account.currency != payer.currency for account in parties)
    if first["status"] == 201:
        true = may_exist and not mixed
    else:
        true = {
            "unknown_account": not must_exist,
            "currency_mismatch": mixed,
            "insufficient_funds": bool(payer) and payer.asked < inf,
            CONFLICT: True,
            "account_frozen": True,
            "hold_not_open": "hold" in transfer.terms,
            "too_many_holds": transfer.opens_hold,
            **dict.fromkeys(("unknown_payment", "already_refunded", "refund_exceeds_payment"), "refund_of" in transfer.terms),
        }.get(outcome(first), False)
    verdicts.expect("reasons", true, "this outcome does not fit the accounts", first)
