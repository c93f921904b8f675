"""Doctored lists, past balances, searches and labels, each of which the judge must catch."""

import unittest
from copy import deepcopy

from ids import key_of
from judge.findings import Books, Question, judge
from tests import honest

ANN, BOB = sorted([honest.ANN, honest.BOB], key=key_of)
ENTRIES = {1: {"balance": 100, "time": "2027-01-04T23:59:59.999Z"}, 2: {"balance": 70, "time": "2027-01-05T00:00:00.000Z"}}
BOOKS = Books(
    {ANN: ENTRIES, BOB: ENTRIES},
    {ANN, BOB},
    [{"key": "k", "payer": ANN, "reference": "r", "paid": True, "end": 1}],
    [{"account": ANN, "labels": {"n": str(version)}, "version": version, "status": 200, "end": 1} for version in (0, 1)],
)
HONEST = [
    Question("list", {}, 2, [{"id": it, "sequence": 2, "balance": 70, "labels": {"n": "1"} if it == ANN else {}} for it in (ANN, BOB)]),
    Question("balances", {"at": "2027-01-05T00:00:00Z"}, 2, [{"account": it, "sequence": 1, "balance": 100} for it in (ANN, BOB)]),
    Question("search", {"reference": "r"}, 2, [{"from": ANN, "id": "k", "status": "committed", "time": "2027"}]),
]


def breaches(questions: list[Question], books: Books = BOOKS) -> list[str]:
    return [text for text, holds, _ in judge(questions, books) if not holds]


class Findings(unittest.TestCase):
    def test_honest_answers_hold(self) -> None:
        self.assertEqual(breaches(HONEST), [])

    def test_a_missing_item_is_caught(self) -> None:
        for question in deepcopy(HONEST):
            question.items.pop()
            self.assertEqual(len(breaches([question])), 1, question.kind)

    def test_a_wrong_field_is_caught(self) -> None:
        wrong = [(0, {"balance": 100}), (0, {"labels": {"n": "0"}}), (0, {"labels": {}}), (1, {"sequence": 2, "balance": 70})]
        for place, fields in [*wrong, (2, {"status": "rejected"}), (2, {"balance": 70})]:
            question = deepcopy(HONEST[place])
            question.items[0] |= fields
            self.assertEqual(len(breaches([question])), 1, fields)

    def test_two_changes_from_one_version_are_caught(self) -> None:
        books = deepcopy(BOOKS)
        books.changes.append(books.changes[0])
        self.assertEqual(len(breaches([], books)), 1)
