"""The verdict on each listed promise, and how a scene's record is judged."""

import re
import unittest
from pathlib import Path

import promises
from judge import judge_scene
from judge.verdicts import PROMISES
from tests.honest import ANN, BOB
from tests.test_judge import Case

HERE = Path(__file__).resolve().parents[1]


class Listed(unittest.TestCase):
    def test_the_numbers_are_those_of_the_saved_list(self):
        saved = (HERE.parent / "journal/verification/promises.md").read_text()
        self.assertEqual(re.findall(r"^- ([BGDN]\d+)\.", saved, re.M), promises.LISTED)

    def test_every_verdict_of_the_judge_bears_on_listed_promises(self):
        for verdict in PROMISES:
            self.assertLessEqual(set(promises.numbers(verdict)), set(promises.LISTED), verdict)

    def test_one_breach_anywhere_breaks_a_promise(self):
        table = promises.table({"calm": {"funds": [5, 0], "refunds": [2, 0]}, "stormy": {"B2 D4": [3, 1]}})
        self.assertIn("| B2 | **broken** | 8 | 1 in `stormy` |", table)
        self.assertIn("| G2 | held | 5 |  |", table)
        self.assertIn("| B12 | not exercised | 0 |  |", table)


class Scenes(Case):
    def lose_a_credit(self):
        self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.entries[BOB].pop()
        return self.ledger.close()

    def test_the_money_of_a_scene_is_judged(self):
        lines = self.lose_a_credit()
        lines["closed"].append({})
        self.assertIn("kept", judge_scene(lines).broken())

    def test_books_that_could_not_be_read_are_not_called_lost(self):
        lines = self.lose_a_credit()
        lines["claim"].append({"promise": "G11", "text": "each node reaches every shard", "holds": False})
        self.assertEqual(judge_scene(lines).broken(), {"G11"})
