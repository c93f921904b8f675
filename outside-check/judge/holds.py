"""What a read shows as held is the sum of holds that can be open. No debit spends it, and a hold is closed once."""

from judge.lifetimes import ROUNDING, find, seconds, skews_most_clocks
from judge.outcomes import CONFLICT
from judge.stalls import wake

MOST = 8  # open holds of one account


def judge(history, verdicts):
    skews = [fault for fault in history.lines["fault"] if skews_most_clocks(fault)]
    for account in history.accounts.values():
        holds = list(account.holds.values())
        for line in account.reads:
            if line["status"] == 200 and (holds or held(line)):
                judge_read(line, holds, verdicts)
        for debit in account.debits if holds else ():
            kept = sum(hold.amount for hold in holds if is_open_at(hold, debit.sent, debit.commit))
            verdicts.expect("holds", debit.commit["reply"]["balance"] >= kept, f"{kept} was held", debit.commit)
        for hold in holds:
            judge_hold(hold, holds, skews, verdicts)
    for transfer in history.transfers:
        if transfer.answers and ("hold" in transfer.terms or transfer.code == "too_many_holds"):
            judge_answer(transfer, history, verdicts)
    for line in history.lines["release"]:
        hold = find(history, line["account"], line["key"])
        if line["status"] == 204:
            used = (t for t in history.keys.get((line["account"], line["key"]), ()) if t.answers and t.code != CONFLICT)
            decided = any(transfer.opens_hold and transfer.sent < line["end"] for transfer in used)
            verdicts.expect("holds", decided, "a hold was released before it was opened or rejected", line)
        elif line["status"] == 404:
            verdicts.expect("holds", not hold or line["start"] < hold.opened, "a hold that was opened was not found", line)


def held(line):
    return line["reply"]["balance"] - line["reply"]["available"]


def is_open_at(hold, start, line):
    """Whether it was open in the state that `line` shows. One that was captured was open until exactly that debit."""
    if hold.captures:
        return hold.opened < start and not is_captured_at(hold, line)
    return hold.is_open(start, line["end"])


def is_captured_at(hold, line):
    return any(capture.commit["reply"]["sequence"] <= line["reply"]["sequence"] for capture in hold.captures)


def judge_read(line, holds, verdicts):
    sums = {0}
    for hold in holds:
        if is_open_at(hold, line["start"], line):
            sums = {total + hold.amount for total in sums}
        elif hold.may_be_open(line["start"], line["end"]) and not is_captured_at(hold, line):
            sums |= {total + hold.amount for total in sums if total < held(line)}
    verdicts.expect("holds", held(line) in sums, f"no holds that can be open add up to {held(line)}", line)
    verdicts.expect("holds", line["reply"]["available"] >= 0, "more was held than the balance", line)


def judge_hold(hold, holds, skews, verdicts):
    opening, line = hold.opening, hold.opening.commit
    verdicts.expect("holds", len(hold.captures) <= 1, "a hold was captured twice", *(c.commit for c in hold.captures))
    beside = sum(other.opened <= hold.opened < other.lasts_until for other in holds)
    verdicts.expect("holds", beside <= MOST, f"{beside} holds were open at once", line)
    if not any(fault["at"] < line["end"] and opening.sent < wake(fault) for fault in skews):
        began = seconds(line["reply"]["expires_at"]) - opening.terms["expires_in_s"]
        fits = opening.sent - ROUNDING <= began <= line["end"] + ROUNDING
        verdicts.expect("holds", fits, "a hold does not last as long as was asked", line)


def judge_answer(transfer, history, verdicts):
    line = transfer.answers[0]
    during, hold = (transfer.sent, line["end"]), find(history, transfer.payer, transfer.terms.get("hold"))
    if transfer.commit:
        verdicts.expect("holds", hold and hold.may_be_open(*during), "a hold that was not open was captured", line)
    elif transfer.code == "hold_not_open":
        verdicts.expect("holds", not (hold and hold.is_open(*during)), "a hold that was open could not be captured", line)
    elif transfer.code == "too_many_holds":
        count = sum(other.may_be_open(*during) for other in history.accounts[transfer.payer].holds.values())
        verdicts.expect("holds", count >= MOST, f"{count} holds were called too many", line)
