"""Judges a record against each promise, from what the clients saw and the faults that were stated."""

from judge import ages, balances, cashiers, crossings, doors, fairness, floods, inputs, mending, outcomes
from judge import backups, feed, freezes, holds, periods, positions, refunds, repeats, rules, salvage, terms
from judge import readiness, scaling, service, shards, slowness, stalls, statements, totals, upkeep
from judge.history import History
from judge.verdicts import Verdicts

MONEY = (outcomes, balances, totals, statements, positions, repeats, ages, cashiers)
WALLET = (terms, refunds, holds, freezes, periods)
SERVICE = (shards, stalls, service, floods, mending, scaling, crossings, slowness, fairness)
OPERATING = (inputs, doors, upkeep, readiness, backups)


def judge(lines):
    history = History(lines)
    verdicts = Verdicts(lines)
    for part in MONEY + WALLET + SERVICE + OPERATING:
        part.judge(history, verdicts)
    return verdicts


def judge_scene(lines):
    """A scene makes its own claims about time. Its money is judged as a run's is, unless its books could not be read."""
    history = History(lines)
    verdicts = Verdicts(lines)
    for part in (upkeep, feed, salvage, rules, *(MONEY + WALLET + (backups,) if lines["closed"] else ())):
        part.judge(history, verdicts)
    for line in lines["died"]:
        verdicts.expect("input", False, "a node stopped by itself", line)
    return verdicts
