"""Doctored records of payments with rules."""

import unittest
from collections import defaultdict
from itertools import count

from judge.rules import Books
from judge.verdicts import Verdicts
from tests.honest import ANN, BOB

CAP = {"name": "fares", "period": 5, "max": 70}


class Rules(unittest.TestCase):
    def setUp(self) -> None:
        self.lines, self.events, self.entries, self.clock = defaultdict(list), [], defaultdict(list), count()
        self.enter(ANN, 100, counterparty=ANN, transfer="issue")

    def note(self, kind: str, status: int, reply: dict, **about) -> None:
        self.lines[kind].append({"start": next(self.clock), "end": next(self.clock), "status": status, "reply": reply, **about})

    def enter(self, account: str, amount: int, **fields) -> dict:
        own = self.entries[account]
        own.append({"sequence": len(own) + 1, "amount": amount, "balance": sum(entry["amount"] for entry in own) + amount, **fields})
        self.events.append({"type": "entry", "account": account, **own[-1]})
        return own[-1]

    def answer(self, key: str, amount: int, reply: dict, payer: str = ANN, payee: str = BOB, **terms) -> None:
        self.note("transfer", 422 if "code" in reply else 201, reply, key=key, payer=payer, payee=payee, amount=amount, terms=terms, replayed=True)

    def pay(self, key: str, amount: int, told: dict | None = None, payer: str = ANN, payee: str = BOB, **terms) -> None:
        entry = self.enter(payer, -amount, counterparty=payee, transfer=key, **terms)
        self.enter(payee, amount, counterparty=payer, transfer=key)
        reply = entry | {"amount": amount} | (told or {})
        self.answer(key, reply.get("asked", amount), reply, payer, payee, **terms)

    def refund(self, key: str, amount: int, left: int) -> None:
        self.pay(key, amount, {"refundable": left}, BOB, ANN, refund_of="a", partial=True)

    def close(self) -> None:
        self.pay("z", balance := self.entries[ANN][-1]["balance"], {"swept": balance}, closes=True)
        self.events.append({"type": "closed", "account": ANN})

    def broken(self) -> set[str]:
        for account, entries in self.entries.items():
            self.note("page", 200, {"entries": entries}, account=account, last=True)
        self.note("changes", 200, {"events": self.events}, chain=0)
        self.note("books", 200, {}, chain=0)
        Books(self.lines, verdicts := Verdicts(self.lines)).judge()
        return set(" ".join(verdicts.broken()).split())

    def grant(self, amount: int) -> None:
        self.events.append({"type": "pocket_made", "account": ANN, "pocket": "promo"})
        self.enter(ANN, amount, counterparty=ANN, transfer="grant", credited={"promo": amount})

    def spend(self, key: str, amount: int, effects: dict, payer: str = ANN, payee: str = BOB, **terms) -> None:
        """As `pay`, but the entries and the answer show these effects too."""
        self.pay(key, amount, effects, payer, payee, **terms)
        self.entries[payer][-1] |= effects
        self.events[-2] |= effects
        for entry in (self.entries[payee][-1], self.events[-1]):
            entry |= {name: value for name, value in effects.items() if name == "credited"}

    def test_pockets_are_drawn_on_in_order_and_refunded_from_the_end(self) -> None:
        for drawn, credited, broken in (
            ({"promo": 40, "main": 10}, {"promo": 5, "main": 10}, set()),
            ({"promo": 39, "main": 11}, {"promo": 4, "main": 11}, {"N52"}),
            ({"promo": 40, "main": 10}, {"promo": 15}, {"N52"}),
            ({"promo": 50}, {"promo": 15}, {"G2", "N52"}),
        ):
            self.setUp()
            self.grant(40)
            self.spend("a", 50, {"drawn": drawn}, draw=["promo", "main"])
            self.spend("b", 15, {"credited": credited}, BOB, ANN, refund_of="a")
            self.assertEqual(self.broken(), broken, drawn)

    def test_a_plain_payment_leaves_a_pocket_alone(self) -> None:
        self.grant(40)
        self.pay("a", 120)
        self.assertLessEqual({"G2", "N52"}, self.broken())

    def test_an_underpaid_fare_says_what_is_owed(self) -> None:
        caps = [CAP | {"max": 130}, CAP | {"name": "week", "max": 200}]
        for effects, broken in (({"owed": 30}, set()), ({}, {"N53"}), ({"owed": 50}, {"N53"})):
            self.setUp()
            self.spend("a", 100, effects | {"asked": 150}, caps=caps, up_to=True)
            self.assertEqual(self.broken(), broken, effects)

    def test_an_honest_day_passes(self) -> None:
        self.pay("a", 50, cap=CAP, if_sequence=1)
        self.pay("b", 20, {"asked": 50}, cap=CAP, up_to=True)
        self.answer("c", 50, {"code": "cap_exceeded"}, cap=CAP)
        self.refund("d", 20, 30)
        self.close()
        self.answer("e", 1, {"code": "account_closed"})
        self.assertEqual(self.broken(), set())

    def retry_a_rebuilt_sweep(self, amount: int, reply: dict, closes: bool) -> set[str]:
        self.setUp()
        self.lines["cut"].append({"windows": [], "until": next(self.clock), "rebuilt": ["z"], "losses": []})
        self.enter(ANN, -amount, counterparty=BOB, transfer="z")
        self.enter(BOB, amount, counterparty=ANN, transfer="z")
        self.answer("z", 0, reply, closes=True)
        self.events += [{"type": "closed", "account": ANN}] * closes
        return self.broken()

    def test_a_rebuilt_sweep_is_a_replay_that_closes_unless_its_account_has_money(self) -> None:
        conflict = {"code": "idempotency_conflict"}
        for honest in (100, {"swept": 100}, True), (90, conflict, False):
            self.assertEqual(self.retry_a_rebuilt_sweep(*honest), set())
        for doctored in (100, {"swept": 99}, True), (100, {"swept": 100}, False), (100, conflict, False):
            self.assertIn("N49", self.retry_a_rebuilt_sweep(*doctored))
        self.assertIn("N44", self.retry_a_rebuilt_sweep(90, {"swept": 90}, True))

    def test_two_payments_at_one_sequence(self) -> None:
        self.pay("a", 1, if_sequence=1)
        self.pay("b", 1, if_sequence=1)
        self.assertEqual(self.broken(), {"N38"})

    def test_up_to_pays_less_than_it_could(self) -> None:
        self.pay("a", 99, {"asked": 500}, up_to=True)
        self.assertIn("N39", self.broken())

    def test_a_cap_is_exceeded(self) -> None:
        self.pay("a", 50, cap=CAP)
        self.pay("b", 21, cap=CAP)
        self.assertIn("N40", self.broken())

    def test_a_rejection_that_came_true_only_later(self) -> None:
        self.answer("a", 50, {"code": "cap_exceeded"}, cap=CAP)
        self.pay("b", 50, cap=CAP)
        self.assertEqual(self.broken(), {"N40"})

    def test_partial_refunds_exceed_their_payment(self) -> None:
        self.pay("a", 50)
        self.pay("b", 50)
        self.refund("c", 30, 20)
        self.refund("d", 30, 20)
        self.assertEqual(self.broken(), {"G21", "N41", "N43"})

    def test_a_closed_account_pays(self) -> None:
        self.close()
        self.pay("a", 5, None, BOB, ANN)
        self.pay("b", 5)
        self.assertIn("N42", self.broken())

    def test_a_retry_is_told_another_amount(self) -> None:
        self.pay("a", 100, {"asked": 500}, up_to=True)
        self.answer("a", 500, self.lines["transfer"][0]["reply"] | {"amount": 500}, up_to=True)
        self.assertEqual(self.broken(), {"G3", "N43"})

    def test_the_feed_closes_an_account_twice(self) -> None:
        self.close()
        self.events.append(self.events[-1])
        self.assertEqual(self.broken(), {"N44"})

    def test_a_cut_excuses_only_its_window(self) -> None:
        self.answer("a", 5, {"amount": 5})
        self.lines["cut"].append({"windows": [("", next(self.clock))], "until": next(self.clock), "rebuilt": [], "losses": []})
        self.assertEqual(self.broken(), {"G1"})
