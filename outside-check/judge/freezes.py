"""An account goes through its versions in order, each made by one request. A payment is judged by a version that it can have met."""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from judge.lifetimes import find
from judge.timeline import Highest


class Versions:
    """A change raises the version by one. An account's first after a restore may leap, and callers name only versions that they have seen."""

    def __init__(self, account, changes, lines):
        self.changes = changes
        self.seen = [line for line in account.reads + changes if line["status"] == 200]
        self.frozen = {0: False} | {line["reply"]["version"]: line["reply"]["frozen"] for line in self.seen}
        restores = sorted(line["at"] for line in lines["command"] if "--restore" in line["words"])
        self.leaps = {}
        for before, after in pairwise(sorted(self.frozen)):
            shown = (line["end"] for line in self.seen if line["reply"]["version"] == after)
            if after > before + 1 and len(self.leaps) < bisect(restores, min(shown)):
                self.leaps[before] = after
        self.least = Highest([(line["end"], line["reply"]["version"]) for line in self.seen], otherwise=0).before
        self.most = Highest([(line["start"], self.after(line["version"])) for line in changes], otherwise=0).before

    def after(self, version: int) -> int:
        return self.leaps.get(version, version + 1)

    def between(self, version: int, last: int) -> Iterator[int]:
        while version <= last:
            yield version
            version = self.after(version)

    def may_be(self, frozen, start, end):
        """A version that nobody saw may have been either."""
        return any(self.frozen.get(n, frozen) == frozen for n in self.between(self.least(start), self.most(end)))


def judge(history, verdicts):
    changes = defaultdict(list)
    for line in history.lines["freeze"]:
        changes[line["account"]].append(line)
    versions = {name: Versions(account, changes[name], history.lines) for name, account in history.accounts.items()}
    for name, known in versions.items():
        if changes[name] or known.frozen != {0: False}:
            judge_versions(known, verdicts)
    for transfer in history.transfers:
        if transfer.code == "account_frozen" or transfer.commit and changes[transfer.payer]:
            judge_payment(transfer, versions.get(transfer.payer), history, verdicts)


def judge_versions(versions, verdicts):
    asked = defaultdict(list)
    for line in versions.changes:
        asked[versions.after(line["version"])].append(line)
    for line in versions.seen:
        version, frozen = line["reply"]["version"], line["reply"]["frozen"]
        verdicts.expect("frozen", version >= versions.least(line["start"]), "a version went back", line)
        made = any(change["frozen"] == frozen and change["start"] < line["end"] for change in asked[version])
        true = frozen == versions.frozen[version] and (made or (version, frozen) == (0, False))
        verdicts.expect("frozen", true, "no one change explains this version", line)
    for version, rivals in asked.items():
        won = [line for line in rivals if line["status"] == 200]
        verdicts.expect("frozen", len(won) <= 1, "two changes were made from one version", *won)
        for line in won:
            made = versions.least(line["start"]) < version <= line["reply"]["version"]
            made = made and versions.frozen.get(version, line["frozen"]) == line["frozen"]
            verdicts.expect("frozen", made, "a change was accepted, but not made from its version", line)
        for line in rivals:
            if line["status"] == 409:
                others = (other for other in rivals + asked.get(versions.after(version), []) if other is not line)
                raced = any(other["start"] < line["end"] for other in others)
                verdicts.expect("frozen", raced, "the right version was refused", line)


def judge_payment(transfer, versions, history, verdicts):
    line = transfer.answers[0]
    during, hold = (transfer.sent, line["end"]), find(history, transfer.payer, transfer.terms.get("hold"))
    covered = hold and transfer.total <= hold.amount
    if transfer.commit:
        verdicts.expect("frozen", covered or versions.may_be(False, *during), "a frozen account paid", line)
    else:
        true = versions and versions.may_be(True, *during) and not (covered and hold.is_open(*during))
        verdicts.expect("frozen", true, "a payment was wrongly rejected as frozen", line)
