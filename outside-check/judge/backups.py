"""A restored ledger is the live one at some cut between the backup's start and its end, with every credit of that cut delivered once."""

from collections import Counter, defaultdict

from judge.freezes import Versions
from judge.history import Account
from judge.holds import held


def judge(history, verdicts):
    lines = history.lines
    for backup in lines["backup"]:
        verdicts.expect("backups", backup["name"] or not backup["calm"], "a backup failed with no fault", backup)
        if backup["name"]:
            accounts = {line["account"]: line for line in lines["restored"] if line["backup"] == backup["name"]}
            judge_cut(backup, accounts, history, verdicts)
    for line in lines["restored_audit"]:
        totals = line["reply"]["currencies"] if line["reply"] else []
        whole = totals and all((total["balances"], total["in_flight"]) == (total["supply"], 0) for total in totals)
        verdicts.expect("backups", whole, "a restored ledger does not add up", line)
    for line in lines["restored_retry"]:
        verdicts.expect("backups", outcome(line["reply"] or {}) == outcome(line["first"]), "an old key got another outcome", line)


def outcome(reply):
    return reply.get("code") or (reply.get("sequence"), reply.get("balance"))


def judge_cut(backup, accounts, history, verdicts):
    due, changes = defaultdict(Counter), defaultdict(list)
    for line in history.lines["freeze"]:
        changes[line["account"]].append(line)
    for name, account in history.accounts.items():
        restored = accounts.get(name, {"reply": None, "entries": []})
        exists = "balance" in (restored["reply"] or {})
        fits = account.asked < backup["end"] if exists else backup["start"] < account.opened
        verdicts.expect("backups", fits, f"{name} is wrongly there, or missing", backup, restored["reply"])
        listed = set(map(tuple, restored["entries"]))
        for debit in account.debits:
            receipt = debit.commit["reply"]
            if (receipt["sequence"], debit.key, -debit.total, receipt["balance"]) in listed:
                verdicts.expect("backups", debit.sent < backup["end"], "a later payment is in a backup", backup, debit.commit)
                due[name][debit.key, -debit.total] += 1
                for payee, amount in debit.legs:
                    due[payee][debit.key, amount] += 1
            else:
                verdicts.expect("backups", backup["start"] < debit.commit["end"], "a confirmed payment is lost", backup, debit.commit)
        if exists:
            judge_state(backup, restored, account, Versions(account, changes[name], history.lines), verdicts)
    for name, restored in accounts.items():
        minted = bool(history.accounts.get(name, Account()).supply)
        listed = Counter((key, amount) for _, key, amount, _ in restored["entries"][minted:])
        verdicts.expect("backups", listed == due[name], f"{name} has extra or missing entries", backup, listed - due[name], due[name] - listed)


def judge_state(backup, restored, account, versions, verdicts):
    reply, balance, adds_up = restored["reply"], 0, True
    for number, (sequence, _, amount, after) in enumerate(restored["entries"], 1):
        balance += amount
        adds_up &= (sequence, after) == (number, balance)
    adds_up &= (reply["sequence"], reply["balance"]) == (len(restored["entries"]), balance)
    verdicts.expect("backups", adds_up, "a restored statement does not lead to its balance", backup, reply)
    version = reply["version"]
    fits = versions.least(backup["start"]) <= version <= versions.most(backup["end"])
    fits = fits and versions.frozen.get(version, reply["frozen"]) == reply["frozen"]
    verdicts.expect("backups", fits, "a restored account is not frozen as it was", backup, reply)
    # Only a hold that nothing ever closed, and that is far from its expiry, must still be open.
    holds = account.holds.values()
    least = sum(hold.amount for hold in holds if hold.is_open(backup["start"], restored["at"]))
    most = sum(hold.amount for hold in holds if hold.may_be_open(backup["start"], backup["end"]))
    verdicts.expect("backups", least <= held(restored) <= most, f"between {least} and {most} should be held", backup, reply)
