"""Judges a record against each promise, from what the clients saw and the faults that were stated."""

from judge import balances, doors, floods, inputs, mending, outcomes, scaling
from judge import service, shards, stalls, statements, totals, upkeep
from judge.history import History
from judge.verdicts import Verdicts

MONEY = (outcomes, balances, totals, statements)
SERVICE = (shards, stalls, service, floods, mending, scaling)
OPERATING = (inputs, doors, upkeep)


def judge(lines):
    history = History(lines)
    verdicts = Verdicts(lines)
    for part in MONEY + SERVICE + OPERATING:
        part.judge(history, verdicts)
    return verdicts
