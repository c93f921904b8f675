"""As test_judge.py, for what only the statements, or a comparison of repeats, can show."""

from judge import judge
from tests.honest import ANN, BOB, GHOST, RESERVE, stamp
from tests.test_judge import Case
from tests.test_wallet import Wallet


class Stated(Case):
    def close(self):
        for account in self.ledger.entries:
            self.ledger.statement(account)
        return self.ledger.close()

    def breaks_only(self, *promises):
        verdicts = judge(self.close())
        self.assertEqual(verdicts.broken(), set(promises), verdicts.report())

    def look_up(self, paid, status=200, **changes):
        date = self.ledger.entries[ANN][paid["reply"]["sequence"] - 1]["time"]
        reply = {**paid["reply"], "time": date, **changes} if status == 200 else {"code": "transfer_not_found", "detail": "send it again"}
        return self.ledger.note("look_up", status, reply, payer=ANN, key=paid["key"])


class Places(Stated):
    def test_an_honest_record_passes(self):
        self.look_up(self.ledger.pay("a", ANN, BOB, 30))
        for _ in range(2):
            self.ledger.pay("b", ANN, BOB, 99), self.ledger.pay("c", ANN, GHOST, 1), self.ledger.read(BOB)
        self.breaks_only()

    def test_a_credit_that_is_seen_before_its_debit(self):
        old, paid = self.ledger.state(ANN), self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.read(BOB)
        self.ledger.read(ANN)["reply"].update(old, available=old["balance"])
        paid["end"] = self.ledger.now + 0.001
        self.breaks_only("places")

    def test_a_look_up_that_says_settled_too_soon(self):
        old, paid = self.ledger.state(BOB), self.ledger.pay("a", ANN, BOB, 30)
        self.look_up(paid)
        paid["reply"]["status"] = "committed"
        self.ledger.read(BOB)["reply"].update(old, available=0)
        self.breaks_only("places")

    def test_settled_credits_that_change_places(self):
        self.ledger.pay("a", ANN, BOB, 30), self.ledger.pay("b", ANN, BOB, 30)
        first, second = self.ledger.entries[BOB]
        first["transfer"], second["transfer"] = "b", "a"
        self.breaks_only("places")

    def test_a_wrong_counterparty(self):
        self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.entries[BOB][0]["counterparty"] = RESERVE
        self.breaks_only("statements")

    def test_an_entry_that_is_dated_before_its_request(self):
        self.ledger.now += 5
        self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.entries[BOB][0]["time"] = stamp(self.ledger.now - 1)
        self.breaks_only("dates")

    def test_only_most_clocks_excuse_a_wrong_date(self):
        self.ledger.fault("one", [], 1, skewed=["n1", "n2"], minority=True)
        self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.entries[BOB][0]["time"] = stamp(3600)
        self.assertIn("dates", judge(lines := self.close()).broken())
        lines["fault"][0]["minority"] = False
        self.assertNotIn("dates", judge(lines).broken())

    def test_a_rejection_that_shows_an_old_balance(self):
        self.ledger.pay("a", ANN, BOB, 101)["reply"].update(sequence=0, balance=0)
        self.breaks_only("shortfall")


class Frozen(Wallet):
    def test_a_slow_payment_that_was_made_between_two_reads_of_a_frozen_account(self):
        self.freeze(True, 0)
        self.ledger.lines["freeze"][0]["reply"].update(self.ledger.state(ANN))
        self.pay("a", 30)["start"] = self.ledger.lines["freeze"][0]["start"]
        self.read(), self.statements()
        self.breaks("frozen")


class Repeats(Stated):
    def open(self, status, currency="PNY"):
        return self.ledger.note("open", status, {"code": "conflict", "detail": "take another id"}, account=BOB, currency=currency)

    def test_two_racing_attempts_that_are_both_called_new(self):
        first = self.ledger.pay("a", ANN, BOB, 30)
        self.ledger.pay("a", ANN, BOB, 30).update(replayed=False, start=first["start"])
        self.breaks_only("form")

    def test_a_retry_that_is_shown_a_later_balance(self):
        self.ledger.pay("a", ANN, BOB, 101), self.ledger.pay("b", ANN, BOB, 1)
        self.ledger.pay("a", ANN, BOB, 101)["reply"].update(self.ledger.state(ANN))
        self.breaks_only("shortfall")

    def test_the_wrong_account_is_called_unknown(self):
        self.ledger.pay("a", ANN, GHOST, 1)["reply"]["field"] = "from"
        self.breaks_only("reasons")

    def test_an_outcome_that_is_not_found_for_a_while(self):
        self.look_up(self.ledger.pay("a", ANN, BOB, 30), 404)
        self.breaks_only("look_ups")

    def test_a_payment_that_is_looked_up_as_rejected(self):
        self.look_up(self.ledger.pay("a", ANN, BOB, 30))["reply"]["status"] = "rejected"
        self.breaks_only("look_ups")

    def test_honest_repeats_of_an_opening(self):
        self.open(200), self.open(409, "EUR")
        self.breaks_only()

    def test_an_account_that_is_opened_twice(self):
        self.open(201)
        self.breaks_only("openings")

    def test_the_only_opening_is_told_that_the_account_existed(self):
        self.ledger.lines["open"][0]["status"] = 200
        self.breaks_only("openings")

    def test_a_repeat_that_is_refused(self):
        self.open(409)
        self.breaks_only("openings")
