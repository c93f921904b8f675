"""Doctored records of the change feed and of a salvage."""

from judge import feed, salvage
from judge.history import History
from judge.verdicts import Verdicts
from tests.honest import ANN, BOB, SUPPLY, stamp
from tests.test_judge import Case


class Paid(Case):
    def setUp(self) -> None:
        super().setUp()
        self.ledger.pay("a", ANN, BOB, 30)

    def read_books(self) -> None:
        for account in self.ledger.entries:
            self.ledger.read(account, last=True)
            self.ledger.statement(account)["last"] = True

    def broken(self) -> set[str]:
        history, verdicts = History(self.ledger.lines), Verdicts(self.ledger.lines)
        self.part.judge(history, verdicts)
        return set(" ".join(verdicts.broken()).split())


class Feed(Paid):
    part = feed

    def setUp(self) -> None:
        super().setUp()
        self.read_books()
        self.ledger.lines.update(closed=[{}], chain=[{"chain": 0, "prefix": "", "cursor": ""}])
        self.events = []
        for account, entries in self.ledger.entries.items():
            self.events.append({"id": account, "type": "opened", "account": account, "currency": "PNY", "time": stamp(0)})
            self.events += [{"id": f"{account}.{entry['sequence']}", "type": "entry", "account": account, **entry} for entry in entries]

    def page(self, events: list[dict], caught_up: bool = True, until: str | None = None) -> None:
        self.ledger.note("changes", 200, {"events": events, "cursor": "c", "caught_up": caught_up, "complete_until": until}, chain=0, limit=99)

    def test_an_honest_chain_passes(self) -> None:
        self.page(self.events, until=stamp(self.ledger.now))
        self.assertEqual(self.broken(), set())

    def test_a_chain_that_lacks_its_last_entry(self) -> None:
        self.page(self.events[:-1])
        self.assertIn("N23", self.broken())

    def test_a_chain_that_lacks_an_opening(self) -> None:
        self.page(self.events[1:])
        self.assertIn("N23", self.broken())

    def test_an_event_that_never_happened(self) -> None:
        self.page([*self.events, {**self.events[-1], "id": "other", "sequence": 2}])
        self.assertIn("N23", self.broken())

    def test_an_event_that_comes_twice(self) -> None:
        self.page(self.events + self.events[-1:])
        self.assertIn("N24", self.broken())

    def test_an_event_from_before_the_feed_was_complete(self) -> None:
        self.page(self.events[:-1], caught_up=False, until=stamp(self.ledger.now))
        self.page(self.events[-1:])
        self.assertEqual(self.broken(), {"N25"})


class Salvage(Paid):
    part = salvage

    def salvage(self, since: float, loses: tuple[str, ...] = (), forgets: bool = False) -> None:
        ledger = self.ledger
        for account in loses:
            ledger.entries[account].pop()
        if forgets:
            del ledger.outcomes[ANN, "a"]
        for account, entries in ledger.entries.items():
            for entry in entries:
                entry["counterparty"] = entry["counterparty"] or account
        currency = {"code": "PNY", "supply": SUPPLY, "loss_account": "loss", "unexplained": 0}
        report = {"exposed": [{"prefix": "", "since": stamp(since)}], "rebuilt": [], "currencies": [currency]}
        ledger.lines["salvage"].append({"report": report, "until": ledger.now})
        self.read_books()
        ledger.lines["resent"].append({"at": ledger.now})
        for line in list(ledger.lines["transfer"]):
            ledger.pay(line["key"], line["payer"], line["payee"], line["amount"])
        self.read_books()

    def test_a_payment_in_the_window_may_be_lost(self) -> None:
        self.salvage(0, loses=(ANN, BOB), forgets=True)
        self.assertEqual(self.broken(), set())

    def test_a_payment_before_the_window_may_not_be_lost(self) -> None:
        self.salvage(self.ledger.now + 0.005, loses=(ANN, BOB), forgets=True)
        self.assertEqual(self.broken(), {"N30"})

    def test_a_resent_key_that_pays_again(self) -> None:
        self.salvage(0, forgets=True)
        self.assertEqual(self.broken(), {"N31"})

    def test_a_credit_whose_debit_is_not_rebuilt(self) -> None:
        self.salvage(0, loses=(ANN,))
        self.assertEqual(self.broken(), {"N31"})
