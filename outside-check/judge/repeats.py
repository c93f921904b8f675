"""What was done once is called new at most once, and is described in the same way ever after."""

from collections import defaultdict

from judge.outcomes import CONFLICT
from judge.statements import entries_of
from judge.terms import terms_in


def judge(history, verdicts):
    for transfer in history.transfers:
        if transfer.answers and transfer.code != CONFLICT:
            judge_answers(transfer, history, verdicts)
    statements, dates = entries_of(history), {}
    for line in history.lines["look_up"]:
        judge_look_up(line, history.keys.get((line["payer"], line["key"]), ()), statements, dates, verdicts)
    openings = defaultdict(list)
    for line in history.lines["open"]:
        openings[line["account"]].append(line)
    for attempts in openings.values():
        judge_openings(attempts, verdicts)


def judge_answers(transfer, history, verdicts):
    new = [line for line in transfer.answers if not line.get("replayed")]
    verdicts.expect("form", len(new) <= 1, "two attempts were each told that they had reached the outcome", *new)
    line = transfer.answers[0]
    if transfer.code == "insufficient_funds":
        shown = {(line["reply"]["sequence"], line["reply"]["balance"]) for line in transfer.answers if "sequence" in line["reply"]}
        verdicts.expect("shortfall", len(shown) <= 1, "a retry was shown another balance", *transfer.answers)
        if "sequence" in line["reply"] and (account := history.accounts.get(transfer.payer)):
            others = (hold for key, hold in account.holds.items() if key != transfer.terms.get("hold"))
            held = sum(hold.amount for hold in others if hold.may_be_open(transfer.sent, line["end"]))
            verdicts.expect("shortfall", line["reply"]["balance"] - held < transfer.total, "the balance shown was enough", line)
    if transfer.code == "unknown_account":
        named = {"from": [transfer.payer], "to": [transfer.payee], "fees": [payee for payee, _ in transfer.legs[1:]]}
        accounts = (history.accounts.get(name) for name in named.get(line["reply"].get("field"), ()))
        true = any(not account or transfer.sent <= account.opened for account in accounts)
        verdicts.expect("reasons", true, "the account that was called unknown was open", line)


def judge_look_up(line, rivals, statements, dates, verdicts):
    """A 404 says that there is no outcome so far, whatever has failed meanwhile."""
    decided = next((t for t in rivals if t.answers and t.code != CONFLICT), None)
    if line["status"] == 404 and decided:
        verdicts.expect("look_ups", line["start"] <= decided.answers[0]["end"], "an outcome that had been given was not found", decided.answers[0], line)
    if line["status"] != 200 or not rivals:
        return
    reply = line["reply"]
    if verdicts.expect("look_ups", decided and decided.sent < line["end"], "an outcome was found that no attempt had reached", line):
        statuses = ("rejected",) if decided.code else ("held",) if decided.opens_hold else ("committed", "settled")
        asked = [decided.key, decided.payer, decided.payee, decided.amount, decided.terms]
        shown = [*(reply[field] for field in ("id", "from", "to", "amount")), terms_in(reply) | terms_in(reply, ["expires_in_s"])]
        verdicts.expect("look_ups", reply["status"] in statuses and shown == asked, "a look-up has another status or other contents", decided.answers[0], line)
        date = statements[decided.payer].get(reply["sequence"], {}).get("time") or dates.setdefault(decided, reply["time"])
        verdicts.expect("look_ups", reply["time"] == date, f"the outcome was also dated {date}", line)


def judge_openings(attempts, verdicts):
    opened = [line for line in attempts if line["status"] in (200, 201)]
    created = [line for line in opened if line["status"] == 201]
    verdicts.expect("openings", len(created) <= 1, "an account was opened twice", *created)
    verdicts.expect("openings", len({line["currency"] for line in opened}) <= 1, "an account was opened in two currencies", *opened)
    for line in attempts:
        others = [other for other in attempts if other is not line and other["start"] < line["end"] and not 400 <= other["status"] < 500]
        if line["status"] == 200:
            true = any(other["currency"] == line["currency"] for other in created or others if other in others)
            verdicts.expect("openings", true, "the request that opened an account was told that it existed", line)
        elif line["status"] == 409:
            true = any(other["currency"] != line["currency"] for other in others) and all(o["currency"] != line["currency"] for o in opened)
            verdicts.expect("openings", true, "an opening was refused though no other currency was in its way", line)
