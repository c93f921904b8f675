"""Judges a record against each promise, from what the clients saw and the faults that were stated."""

from judge import balances, doors, inputs, mending, outcomes, service, shards, stalls, statements, totals, upkeep
from judge.history import History
from judge.verdicts import Verdicts


def judge(lines):
    history = History(lines)
    verdicts = Verdicts(lines)
    for part in (outcomes, balances, totals, statements, shards, stalls, service, mending, inputs, doors, upkeep):
        part.judge(history, verdicts)
    return verdicts
