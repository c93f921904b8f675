"""As test_judge.py, for terms, refunds, holds, freezes, periods, narrow tokens and backups."""

from judge import judge
from tests.honest import ANN, BOB, RESERVE, SUPPLY, refusal, stamp
from tests.test_judge import Case
from tests.test_operating import Knocking

FEES = {"fees": [{"to": RESERVE, "amount": 5}], "reference": "trip"}


class Wallet(Case):
    """Here the test says what the ledger answered, and the ledger books it whether or not it should have. Ann has 100."""

    def setUp(self):
        super().setUp()
        self.shown = {"held": 0, "frozen": False, "version": 0}
        self.ledger.read = self.read

    def read(self, account=ANN, **about):
        line = type(self.ledger).read(self.ledger, account, **about)
        if account == ANN:
            reply = line["reply"]
            reply.update(available=reply["balance"] - self.shown["held"], frozen=self.shown["frozen"], version=self.shown["version"])
        return line

    def pay(self, key, amount, code=None, payer=ANN, payee=BOB, **terms):
        about = {"key": key, "payer": payer, "payee": payee, "amount": amount, "terms": terms}
        if code:
            return self.ledger.note("transfer", *refusal(code), **about)
        legs = [(payee, amount), *((fee["to"], fee["amount"]) for fee in terms.get("fees", ()))]
        self.ledger.post(payer, key, -sum(amount for _, amount in legs), payee)
        self.ledger.entries[payer][-1].update(terms)
        reply = {"id": key, "status": "settled", "from": payer, "to": payee, "amount": amount, **terms, **self.ledger.state(payer)}
        for account, part in legs:
            self.ledger.post(account, key, part, payer)
            self.ledger.entries[account][-1].update({name: terms[name] for name in ("reference", "refund_of") if name in terms})
        return self.ledger.note("transfer", 201, reply, **about)

    def hold(self, key="h", amount=60, code=None, seconds=100):
        answer = refusal(code) if code else (201, {"id": key, "expires_at": stamp(self.ledger.now + seconds)})
        self.shown["held"] += 0 if code else amount
        return self.ledger.note("hold", *answer, key=key, payer=ANN, payee=ANN, amount=amount, terms={"expires_in_s": seconds})

    def capture(self, key, amount, code=None):
        self.shown["held"] *= bool(code)
        return self.pay(key, amount, code, hold="h")

    def release(self, status=204):
        self.shown["held"] *= status != 204
        self.ledger.note("release", status, {"code": "hold_not_found", "detail": "send it again"}, account=ANN, key="h")

    def freeze(self, frozen, version, status=200):
        if status == 200:
            self.shown.update(frozen=frozen, version=self.shown["version"] + 1)
        reply = dict(self.shown) if status == 200 else {"code": "version_mismatch", "detail": "read it"}
        self.ledger.note("freeze", status, reply, account=ANN, frozen=frozen, version=version)

    def statements(self):
        for account in self.ledger.entries:
            self.ledger.statement(account)


class Terms(Wallet):
    def test_honest_fees(self):
        self.pay("a", 30, **FEES), self.pay("b", 61, "insufficient_funds", **FEES), self.statements()
        self.holds()

    def test_a_fee_that_is_not_credited(self):
        self.pay("a", 30, **FEES)
        self.ledger.entries[RESERVE].pop()
        self.breaks("kept")

    def test_other_terms_that_are_taken_for_a_retry(self):
        first = self.pay("a", 30, **FEES)
        self.ledger.lines["transfer"].append({**first, "terms": {**FEES, "reference": "other"}})
        self.breaks("once")

    def test_an_answer_without_its_reference(self):
        del self.pay("a", 30, **FEES)["reply"]["reference"]
        self.breaks("terms")

    def test_a_look_up_without_it(self):
        reply = {**self.pay("a", 30, **FEES)["reply"], "reference": "other", "time": stamp(self.ledger.now)}
        self.ledger.note("look_up", 200, reply, payer=ANN, key="a")
        self.breaks("terms")

    def test_a_payee_who_is_shown_the_fees(self):
        self.pay("a", 30, **FEES)
        self.ledger.entries[BOB][-1].update(FEES)
        self.statements()
        self.breaks("terms")


class Refunds(Wallet):
    def setUp(self):
        super().setUp()
        self.pay("a", 30, **FEES), self.pay("b", 50)

    def refund(self, key, amount, code=None, payer=BOB, of="a"):
        self.pay(key, amount, code, payer, ANN, refund_of=of)

    def test_honest_refunds(self):
        self.refund("r", 31, "refund_exceeds_payment"), self.refund("s", 5, "unknown_payment", RESERVE)
        self.refund("t", 30), self.refund("u", 1, "already_refunded"), self.statements()
        self.holds()

    def test_two(self):
        self.refund("r", 1), self.refund("s", 1)
        self.breaks("refunds")

    def test_too_much(self):
        self.refund("r", 31)
        self.breaks("refunds")

    def test_one_by_a_fees_payee(self):
        self.refund("r", 5, payer=RESERVE)
        self.breaks("refunds")

    def test_a_payment_that_is_forgotten(self):
        self.refund("r", 1, "unknown_payment")
        self.breaks("refunds")

    def test_a_whole_refund_that_is_called_too_much(self):
        self.refund("r", 30, "refund_exceeds_payment")
        self.breaks("refunds")

    def test_a_rejected_refund_that_uses_the_payment_up(self):
        self.refund("r", 31, "refund_exceeds_payment"), self.refund("s", 1, "already_refunded")
        self.breaks("refunds")


class Holds(Wallet):
    def test_an_honest_ride(self):
        self.release(404), self.hold(), self.read(), self.pay("a", 41, "insufficient_funds"), self.pay("b", 40)
        self.capture("c", 50), self.read(), self.capture("d", 1, "hold_not_open"), self.release()
        self.holds()

    def test_an_honest_expiry(self):
        self.hold(seconds=1)
        self.ledger.now += 1
        self.shown["held"] = 0
        self.holds()

    def test_a_release_of_one_that_was_rejected(self):
        self.hold(amount=101, code="insufficient_funds"), self.release()
        self.holds()

    def test_held_money_that_is_spent(self):
        self.hold(), self.pay("a", 41), self.release()
        self.breaks("holds")

    def test_more_held_than_the_balance(self):
        self.hold(amount=101)
        self.breaks("holds")

    def test_funds_that_stay_held_after_a_release(self):
        self.hold(), self.release(), self.pay("a", 41, "insufficient_funds")
        self.breaks("reasons")

    def test_two_captures_at_once(self):
        self.hold()
        first, second = self.capture("a", 1), self.capture("b", 1)
        second["start"] = first["start"]
        self.breaks("holds")

    def test_a_capture_after_a_release(self):
        self.hold(), self.release(), self.capture("a", 1)
        self.breaks("holds")

    def test_a_capture_that_is_refused(self):
        self.hold(), self.capture("a", 1, "hold_not_open"), self.release()
        self.breaks("holds")

    def test_a_duplicate_that_opens_it_again(self):
        self.hold(), self.release()
        self.shown["held"] = 60
        self.breaks("holds")

    def test_a_release_that_closes_it_after_its_404(self):
        self.release(404), self.hold()
        self.shown["held"] = 0
        self.breaks("holds")

    def test_a_release_that_does_not_find_it(self):
        self.hold(), self.release(404)
        self.breaks("holds")

    def test_a_release_that_is_final_too_soon(self):
        self.release(), self.hold(amount=101, code="insufficient_funds")
        self.breaks("holds")

    def test_one_that_never_expires(self):
        self.hold(seconds=1)
        self.ledger.now += 4
        self.breaks("holds")

    def test_one_with_another_lifetime(self):
        self.hold()["reply"]["expires_at"] = stamp(50)
        self.breaks("holds")

    def test_a_hold_lasts_from_its_request_whatever_its_answer_says(self):
        self.hold()["reply"]["expires_at"] = stamp(0)
        self.capture("a", 1, "hold_not_open"), self.release()
        self.assertIn("a hold that was open could not be captured", judge(self.ledger.close()).report())

    def expire_early_under_wrong_clocks(self, **about):
        self.hold()
        self.ledger.fault("one", [], 1, skewed=["n1", "n2"], **about)
        self.shown["held"] = 0
        self.capture("a", 1, "hold_not_open")
        return judge(self.ledger.close()).broken()

    def test_most_clocks_may_expire_a_hold_early(self):
        self.assertNotIn("holds", self.expire_early_under_wrong_clocks())

    def test_but_not_those_of_one_machine(self):
        self.assertIn("holds", self.expire_early_under_wrong_clocks(minority=True))

    def test_a_ninth(self):
        for key in range(9):
            self.hold(key, 1)
        self.breaks("holds")

    def test_an_eighth_that_is_refused(self):
        for key in range(8):
            self.hold(key, 1, "too_many_holds" if key == 7 else None)
        self.breaks("holds")


class Freezes(Wallet):
    def test_an_honest_lost_card(self):
        self.hold(), self.freeze(True, 0), self.pay("a", 1, "account_frozen"), self.capture("b", 61, "account_frozen")
        self.capture("c", 60), self.freeze(False, 0, 409), self.freeze(False, 1), self.pay("d", 1)
        self.holds()

    def leap(self, version):
        self.shown["version"] += 10**9
        self.freeze(not self.shown["frozen"], version)

    def restore(self):
        self.ledger.lines["command"].append({"words": ["init", "--restore"], "at": self.ledger.now})

    def test_a_version_that_leaps_after_a_restore(self):
        self.restore(), self.leap(0), self.pay("a", 1, "account_frozen"), self.freeze(False, 10**9 + 1), self.pay("b", 1)
        self.holds()

    def test_one_that_leaps_without_a_restore(self):
        self.leap(0)
        self.breaks("frozen")

    def test_one_that_leaps_twice(self):
        self.restore(), self.leap(0), self.leap(10**9 + 1)
        self.breaks("frozen")

    def test_a_frozen_account_that_pays(self):
        self.freeze(True, 0), self.pay("a", 1)
        self.breaks("frozen")

    def test_one_that_pays_more_than_its_hold(self):
        self.hold(), self.freeze(True, 0), self.capture("a", 61)
        self.breaks("frozen")

    def test_one_that_opens_a_hold(self):
        self.freeze(True, 0), self.hold()
        self.breaks("frozen")

    def test_one_that_refuses_a_capture(self):
        self.hold(), self.freeze(True, 0), self.capture("a", 60, "account_frozen")
        self.breaks("frozen")

    def test_a_thawed_account_that_does_not_pay(self):
        self.freeze(True, 0), self.freeze(False, 1), self.pay("a", 1, "account_frozen")
        self.breaks("frozen")

    def test_a_duplicate_that_thaws(self):
        self.freeze(False, 0), self.freeze(True, 1), self.freeze(False, 0)
        self.breaks("frozen")

    def test_a_freeze_that_is_lost(self):
        self.freeze(True, 0)
        self.shown.update(frozen=False, version=0)
        self.breaks("frozen")

    def test_a_freeze_that_nobody_asked_for(self):
        self.shown.update(frozen=True, version=1)
        self.breaks("frozen")

    def test_the_right_version_that_is_refused(self):
        self.freeze(True, 0, 409)
        self.breaks("frozen")


class Periods(Wallet):
    def period(self, *sequences):
        """Ann's entries 1 to 4 have the times 10, 20, 5 and 30. The period is from 10 until 30."""
        self.ledger.lines["fault"].append({"do": "all_clocks_behind", "scope": "one", "nodes": [], "at": 0, "until": self.ledger.now})
        for key in "abc":
            self.pay(key, 1)
        for entry, at in zip(self.ledger.entries[ANN], (10, 20, 5, 30)):
            entry["time"] = stamp(at)
        entries = [self.ledger.entries[ANN][sequence - 1] for sequence in sequences]
        self.ledger.note("period", 200, None, account=ANN, since=stamp(10), until=stamp(30), entries=entries)
        self.statements()

    def test_an_honest_one(self):
        self.period(2, 1)
        self.holds()

    def test_one_without_its_first_moment(self):
        self.period(2)
        self.breaks("periods")

    def test_one_without_its_newest_entry(self):
        self.period(1)
        self.breaks("periods")

    def test_one_with_its_last_moment(self):
        self.period(4, 2, 1)
        self.breaks("periods")

    def test_one_with_an_entry_of_a_wrong_clock(self):
        self.period(3, 2, 1)
        self.breaks("periods")


class NarrowTokens(Knocking):
    GATE = {"id": "t", "scopes": ["pay"], "payees": [BOB], "max_amount": 5}

    def test_an_honest_gate(self):
        for action in ("fare_to_a_stranger", "fee_to_a_stranger", "dear_with_its_fee", "dear_hold", "open", "freeze"):
            self.knock(403, action, self.GATE)
        self.knock(422, "fare_from_a_stranger", self.GATE, {"code": "insufficient_funds"})
        self.holds()

    def test_a_fee_that_gets_round_the_payees(self):
        self.knock(201, "fee_to_a_stranger", self.GATE)
        self.breaks("narrow")

    def test_a_gate_that_thaws(self):
        self.knock(200, "freeze", self.GATE)
        self.breaks("narrow")

    def test_a_gate_that_may_not_hold(self):
        self.knock(403, "hold", self.GATE)
        self.breaks("narrow")

    def test_a_gate_that_is_told_a_balance(self):
        self.knock(422, "fare", self.GATE, {"code": "insufficient_funds", "balance": 1})
        self.breaks("narrow")


class Backups(Wallet):
    def back_up(self):
        """Writes what a restore would show if the cut were now, and returns it by account."""
        self.ledger.note("backup", 0, None, name="b", calm=True)
        restored = {}
        for account, entries in self.ledger.entries.items():
            rows = [[entry[field] for field in ("sequence", "transfer", "amount", "balance")] for entry in entries]
            about = {"backup": "b", "account": account, "entries": rows, "at": self.ledger.now + 1}
            restored[account] = self.ledger.note("restored", 200, dict(self.read(account)["reply"]), **about)
        return restored

    def shift(self, seconds):
        backup = self.ledger.lines["backup"][0]
        backup["start"] = backup["end"] = backup["end"] + seconds

    def test_an_honest_one(self):
        self.pay("a", 30, **FEES), self.hold(), self.freeze(True, 0), self.back_up(), self.capture("b", 1)
        self.holds()

    def test_one_that_lacks_a_confirmed_payment(self):
        self.back_up(), self.pay("a", 30), self.shift(1)
        self.breaks("backups")

    def test_one_that_has_a_later_payment(self):
        self.pay("a", 30), self.back_up(), self.shift(-0.035)
        self.breaks("backups")

    def test_one_that_lacks_a_credit_in_flight(self):
        self.pay("a", 30)
        bob = self.back_up()[BOB]
        bob["entries"].pop(), bob["reply"].update(sequence=0, balance=0, available=0)
        self.breaks("backups")

    def test_one_whose_balance_is_not_its_statements(self):
        self.back_up()[ANN]["reply"].update(balance=1, available=1)
        self.breaks("backups")

    def test_one_that_lacks_an_account(self):
        self.back_up()[BOB]["reply"] = {"code": "account_not_found"}
        self.breaks("backups")

    def test_one_that_lacks_a_freeze(self):
        self.back_up(), self.freeze(True, 0), self.shift(1)
        self.breaks("backups")

    def test_one_that_lacks_a_hold(self):
        self.back_up(), self.hold(), self.shift(1)
        self.breaks("backups")

    def test_one_that_does_not_add_up(self):
        self.ledger.note("restored_audit", 200, {"currencies": [{"supply": SUPPLY, "balances": SUPPLY - 1, "in_flight": 0}]})
        self.breaks("backups")

    def test_one_that_pays_an_old_key_again(self):
        self.ledger.note("restored_retry", 201, {"sequence": 3, "balance": 40}, first={"sequence": 2, "balance": 70})
        self.breaks("backups")

    def test_one_that_fails_in_the_calm(self):
        self.ledger.note("backup", 0, None, name=None, calm=True)
        self.breaks("backups")
