"""Each test doctors an honest record in one way, and names the promise that must then be found broken."""

import unittest

from ids import key_of
from judge import judge
from tests.honest import ANN, BOB, GHOST, RESERVE, Ledger, refusal


class Case(unittest.TestCase):
    def setUp(self):
        self.ledger = Ledger()
        self.ledger.pay("top-up", RESERVE, ANN, 100)

    def breaks(self, promise):
        self.assertIn(promise, judge(self.ledger.close()).broken())

    def holds(self):
        verdicts = judge(self.ledger.close())
        self.assertFalse(verdicts.broken(), verdicts.report())


class Money(Case):
    def test_an_honest_record_passes(self):
        for payment in (("a", ANN, BOB, 30), ("a", ANN, BOB, 31), ("b", ANN, BOB, 99), ("c", ANN, GHOST, 1)) * 2:
            self.ledger.pay(*payment)
            self.ledger.read(BOB)
        self.holds()

    def test_the_documented_key(self):
        self.assertEqual(key_of(f"{1001:032x}"), 0xDCD5B6702D42B3F2)

    def test_a_lost_transfer(self):
        self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.entries[ANN].pop(), self.ledger.entries[BOB].pop()
        self.breaks("kept")

    def test_a_lost_credit_that_was_only_committed(self):
        self.ledger.pay("a", ANN, BOB, 30)["reply"]["status"] = "committed"
        self.ledger.entries[BOB].pop()
        self.breaks("kept")

    def test_a_doubled_credit(self):
        self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.post(BOB, "a", 30)
        self.breaks("constant")

    def test_a_retry_applied_again(self):
        self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.outcomes.clear()
        self.ledger.pay("a", ANN, BOB, 30)
        self.breaks("once")

    def test_a_rejection_that_later_succeeds(self):
        self.ledger.pay("a", BOB, ANN, 30)
        self.ledger.pay("b", ANN, BOB, 30)
        self.ledger.outcomes.clear()
        self.ledger.pay("a", BOB, ANN, 30)
        self.breaks("once")

    def test_one_key_paying_two_amounts(self):
        self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.outcomes.clear()
        self.ledger.pay("a", ANN, BOB, 31)
        self.breaks("once")

    def test_a_rejected_transfer_that_moved_money(self):
        line = self.ledger.pay("a", ANN, BOB, 30)
        line["status"], line["reply"] = refusal("insufficient_funds")
        self.breaks("kept")

    def test_two_owners_spending_one_balance(self):
        self.ledger.pay("a", ANN, BOB, 80)
        self.ledger.entries[ANN].pop()
        self.ledger.pay("b", ANN, BOB, 90)
        self.breaks("owner")

    def test_an_overdraft(self):
        self.ledger.post(ANN, "a", -101)
        self.breaks("funds")

    def test_a_stale_read_after_a_debit(self):
        old = self.ledger.state(ANN)
        self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.read(ANN)["reply"].update(old)
        self.breaks("fresh")

    def test_a_read_without_a_settled_credit(self):
        self.ledger.read(ANN)["reply"].update(sequence=0, balance=0)
        self.breaks("fresh")

    def test_a_read_may_lack_a_credit_that_is_only_committed(self):
        self.ledger.pay("a", ANN, BOB, 30)["reply"]["status"] = "committed"
        self.ledger.read(BOB)["reply"].update(sequence=0, balance=0, available=0)
        self.holds()

    def test_a_read_from_the_future(self):
        early = self.ledger.read(BOB)
        self.ledger.pay("a", ANN, BOB, 30)
        early["reply"].update(self.ledger.state(BOB))
        self.breaks("funds")

    def test_an_open_account_that_is_not_found(self):
        self.ledger.note("read", 404, {"code": "account_not_found", "detail": "open it"}, account=ANN)
        self.breaks("fresh")

    def test_false_reasons(self):
        for code in ("insufficient_funds", "unknown_account", "currency_mismatch"):
            with self.subTest(code):
                self.setUp()
                self.ledger.note("transfer", *refusal(code), key="z", payer=ANN, payee=BOB, amount=100)
                self.breaks("reasons")

    def test_a_key_that_is_refused_for_its_age(self):
        self.ledger.pay("b", ANN, BOB, 1)
        self.ledger.note("transfer", *refusal("id_too_old"), key="a", payer=ANN, payee=BOB, amount=1)
        self.breaks("reasons")

    def test_a_paid_key_that_is_later_rejected(self):
        self.ledger.pay("a", ANN, BOB, 1)
        self.ledger.note("transfer", *refusal("unknown_account"), key="a", payer=ANN, payee=BOB, amount=1)
        self.breaks("once")

    def test_a_forgotten_key_applied_again(self):
        self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.outcomes.clear()
        self.ledger.now += 60
        self.ledger.pay("a", ANN, BOB, 30)
        self.breaks("forgotten")

    def test_a_wrong_audit(self):
        self.ledger.audit()["reply"]["currencies"][0]["in_flight"] = 1
        self.breaks("constant")

    def test_overlapping_shards(self):
        self.ledger.shards("", "1")
        self.breaks("owner")

    def test_bad_input_accepted(self):
        self.ledger.note("nonsense", 201, {})
        self.breaks("input")

    def test_a_400_that_does_not_say_to_keep_the_key(self):
        self.ledger.note("nonsense", 400, {"code": "invalid_request", "detail": "pay with a new key"})
        self.breaks("input")

    def test_a_400_to_a_well_formed_transfer(self):
        line = self.ledger.pay("a", ANN, BOB, 30)
        line["status"], line["reply"] = 400, {"code": "invalid_request", "detail": "send it with the same key"}
        self.ledger.pay("a", ANN, BOB, 30)
        self.breaks("reasons")

    def test_a_node_that_stopped(self):
        self.ledger.lines["died"].append({"node": "n1"})
        self.breaks("input")


class Statements(Case):
    def setUp(self):
        super().setUp()
        self.paid = self.ledger.pay("a", ANN, BOB, 30)
        self.pages = {account: self.ledger.statement(account)["reply"] for account in self.ledger.entries}

    def look_up(self, **changes):
        self.ledger.note("look_up", 200, {**self.paid["reply"], "time": self.ledger.entries[ANN][-1]["time"], **changes}, payer=ANN, key="a")

    def test_honest_ones_pass(self):
        self.look_up()
        self.holds()

    def test_a_missing_entry(self):
        self.pages[ANN]["entries"].pop()
        self.breaks("statements")

    def test_an_entry_of_another_transfer(self):
        self.pages[BOB]["entries"][0]["transfer"] = "z"
        self.breaks("statements")

    def test_an_empty_page_with_more_to_come(self):
        self.ledger.note("page", 200, {"entries": [], "next": "c"}, account=ANN, limit=100, cursor=None)
        self.breaks("statements")

    def test_a_small_page_that_is_short(self):
        reply = {"entries": self.pages[ANN]["entries"][:1], "next": "c"}
        self.ledger.note("page", 200, reply, account=ANN, limit=2, cursor=None)
        self.breaks("statements")

    def test_a_wrong_look_up(self):
        self.look_up(amount=31)
        self.breaks("look_ups")


class Time(Case):
    def split(self):
        self.ledger.note("handoff", 202, {}, verb="split", moving="1")

    def test_a_short_stall_in_a_handoff(self):
        self.split()
        self.ledger.probe(wait=1.9)
        self.holds()

    def test_a_long_stall_in_a_handoff(self):
        self.split()
        self.ledger.probe(wait=2.1)
        self.breaks("handoff")

    def test_a_slow_election(self):
        self.ledger.fault("one", ["n2"], 3)
        self.ledger.probe(wait=1.1)
        self.breaks("leader")

    def test_a_slow_return_from_a_power_cut(self):
        self.ledger.fault("all", ["n1", "n2", "n3"], 0)
        self.ledger.probe(wait=5.1)
        self.breaks("power")

    def test_a_minority_that_commits(self):
        self.ledger.fault("two", ["n2", "n3"], 3, shards=self.ledger.shards("")["reply"]["shards"])
        self.ledger.now += 1
        self.ledger.probe()
        self.breaks("majority")

    def test_a_bystander_that_stalls(self):
        self.ledger.fault("two", ["n3", "n4"], 3, shards=self.ledger.shards("")["reply"]["shards"])
        self.ledger.probe(wait=3)
        self.breaks("majority")

    def test_a_dead_node_that_is_never_replaced(self):
        self.ledger.fault("one", ["n2"], 20)
        self.ledger.now += 16
        self.ledger.shards("")
        self.breaks("mends")
