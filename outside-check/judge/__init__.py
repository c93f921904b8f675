"""Judges a record against each promise, from what the clients saw and the faults that were stated."""

from judge import balances, doors, inputs, mending, outcomes, scaling, service, shards, stalls, statements, totals, upkeep
from judge.history import History
from judge.verdicts import Verdicts

PARTS = (outcomes, balances, totals, statements, shards, stalls, service, mending, scaling, inputs, doors, upkeep)


def judge(lines):
    history = History(lines)
    verdicts = Verdicts(lines)
    for part in PARTS:
        part.judge(history, verdicts)
    return verdicts
