"""As test_judge.py, for keys of any date, cashiers, credits between shards, slow nodes, hostile tokens and /readyz."""

from itertools import count

from ids import bits_of
from tests.honest import ANN, BOB, RESERVE, refusal
from tests.test_judge import Case

PUT_OFF = {"status": 503, "reply": {"code": "outcome_unknown", "detail": "try again"}}


class Faulted(Case):
    def fault(self, do, nodes, seconds, scope="one", **about):
        self.ledger.fault(scope, nodes, seconds, do, **about)

    def status(self, *codes, slow=None):
        findings = [{"code": code, "severity": "warning"} for code in codes]
        nodes = [{"name": name, "slow": name == slow} for name in ("n1", "n2", "n3")]
        self.ledger.note("status", 200, {"health": "warning" if codes else "ok", "findings": findings, "nodes": nodes})


class LateKeys(Faulted):
    def pay(self):
        return self.ledger.pay("old", ANN, BOB, 5, late=True)

    def test_one_that_is_paid_once(self):
        self.pay(), self.pay()
        self.holds()

    def test_one_that_is_paid_again_once_forgotten(self):
        self.pay()
        self.ledger.outcomes.clear()
        self.pay()
        self.breaks("late")

    def test_one_that_is_put_off(self):
        self.pay(), self.pay().update(PUT_OFF)
        self.breaks("late")

    def test_one_that_waits_for_the_archive(self):
        self.fault("lose_archive", [], 10)
        self.ledger.now += 5
        self.pay(), self.pay().update(PUT_OFF)
        self.holds()


class Clocks(Faulted):
    TOO_EARLY = {"status": 409, "reply": {"code": "id_in_future", "detail": "wait"}}

    def pay(self):
        return self.ledger.pay("misdated", ANN, BOB, 5, misdated=True)

    def test_a_key_may_be_refused_until_it_is_used(self):
        self.pay().update(self.TOO_EARLY), self.pay()
        self.holds()

    def test_but_not_afterwards(self):
        self.pay(), self.pay().update(self.TOO_EARLY)
        self.breaks("clocks")

    def test_a_right_key_may_not_be_refused_even_while_all_clocks_are_behind(self):
        self.fault("all_clocks_behind", [], 1)
        self.ledger.pay("right", ANN, BOB, 5).update(self.TOO_EARLY), self.ledger.pay("right", ANN, BOB, 5)
        self.breaks("form")

    def test_a_key_that_is_paid_again_when_its_date_comes(self):
        self.pay()
        self.ledger.outcomes.clear()
        self.pay()
        self.breaks("clocks")

    def test_a_wrong_clock_that_is_found(self):
        self.fault("one_clock_ahead", [], 5, skewed=["n2"])
        self.status("clock_wrong")
        self.holds()

    def test_one_that_is_not(self):
        self.fault("one_clock_ahead", [], 5, skewed=["n2"])
        self.status()
        self.breaks("clocks")


class Cashiers(Case):
    CASHIER = next(a for a in (f"{n:032x}" for n in count(9)) if bits_of(a)[:10] == bits_of(BOB)[:10])

    def top_up(self, cashier=CASHIER, sequence=2):
        return self.ledger.note("top_up", 201, {"from": cashier, "sequence": sequence, "balance": 1}, key="k", payee=BOB, amount=7)

    def count(self, payee=7, reserve=93):
        self.ledger.note("topped_up", 200, {"balance": payee}, account=BOB)
        self.ledger.note("topped_up", 200, {"balance": reserve}, account=RESERVE, supply=100)

    def test_an_honest_top_up(self):
        self.top_up(), self.top_up(), self.count()
        self.holds()

    def test_one_that_is_paid_twice(self):
        self.top_up(), self.top_up(sequence=3), self.count()
        self.breaks("cashiers")

    def test_one_that_is_rejected_and_paid(self):
        self.top_up(), self.top_up().update(zip(("status", "reply"), refusal("insufficient_funds"))), self.count()
        self.breaks("cashiers")

    def test_the_wrong_cashier(self):
        self.top_up(cashier=ANN), self.count()
        self.breaks("cashiers")

    def test_a_lost_credit(self):
        self.top_up(), self.count(payee=0)
        self.breaks("cashiers")

    def test_a_refill_that_loses_money(self):
        self.top_up(), self.count(reserve=92)
        self.breaks("cashiers")

    def test_accounts_that_cannot_be_read(self):
        self.top_up()
        self.breaks("cashiers")


class Crossings(Faulted):
    def test_a_credit_that_never_arrives(self):
        self.ledger.note("crossing", 0, None, settled=False)
        self.breaks("settles")

    def test_one_may_be_late_as_a_node_fails(self):
        self.fault("kill", ["n2"], 5)
        self.ledger.note("crossing", 0, None, settled=False)
        self.holds()

    def test_a_wide_cluster_that_uses_few_of_its_nodes(self):
        self.ledger.lines["node"] += [{"name": f"n{n}", "addr": ""} for n in range(18)]
        self.ledger.shards("")
        self.breaks("settles")

    def test_a_shard_that_is_deeper_than_the_operator_goes(self):
        self.ledger.lines["depth"].append({"bits": 4})
        self.ledger.shards("1", "01", "001", "0001", "0000")
        self.holds()
        self.ledger.shards("1", "01", "001", "0001", "00001", "00000", epoch=2)
        self.breaks("scales")


class SlowNodes(Faulted):
    def stutter(self, named, leader):
        self.fault("stutter", ["n2"], 8)
        self.ledger.now += 4.1
        self.status("node_slow", slow=named)
        self.ledger.shards("")["reply"]["shards"][0]["leader"] = leader

    def calm(self, *codes):
        self.ledger.now += 5
        self.status(*codes, slow="n2")
        self.ledger.note("handoff", 202, {}, verb="split", moving="1")
        self.ledger.now += 15
        self.fault("kill", ["n3"], 0)

    def test_one_that_is_named_and_gives_way(self):
        self.stutter(named="n2", leader="n1")
        self.calm("node_slow")
        self.holds()

    def test_one_that_keeps_a_lead(self):
        self.stutter(named="n2", leader="n2")
        self.breaks("slow")

    def test_the_wrong_one_is_named(self):
        self.stutter(named="n3", leader="n1")
        self.breaks("slow")

    def test_its_warning_hides_no_other(self):
        self.stutter(named="n2", leader="n1")
        self.calm("node_slow", "short_of_replicas")
        self.breaks("mends")

    def test_one_is_named_when_all_are_as_slow(self):
        self.fault("stutter_all", [], 8)
        self.status("node_slow", slow="n2")
        self.breaks("slow")


class HostileTokens(Faulted):
    def setUp(self):
        super().setUp()
        self.fault("pipeline", [], 8, hostile=True)

    def batch(self, status):
        self.ledger.note("batch", 200, {"outcomes": [{"id": "k", "status": status}]}, keys=["k"])

    def test_an_attack_that_hurts_nobody(self):
        self.ledger.probe(), self.batch(201)
        self.holds()

    def test_a_payment_that_waits(self):
        self.ledger.probe(wait=2.1)
        self.breaks("fair")

    def test_a_batch_that_is_put_off(self):
        self.batch(503)
        self.breaks("fair")


class Readiness(Faulted):
    def ask(self, during, after):
        self.ledger.now += 2.1
        self.ledger.note("ready", during, {})
        self.ledger.now += 1
        self.ledger.note("ready", after, {})

    def test_a_node_that_knows_when_it_is_cut_off(self):
        self.fault("isolate", ["n1"], 2.5)
        self.ask(during=503, after=200)
        self.holds()

    def test_one_that_does_not(self):
        self.fault("isolate", ["n1"], 2.5)
        self.ask(during=200, after=200)
        self.breaks("ready")

    def test_a_leader_that_is_ready_without_its_followers(self):
        self.fault("lose_majority", ["n2", "n3"], 3, "two", shards=[{"prefix": "", "replicas": ["n1", "n2", "n3"]}])
        self.ask(during=200, after=200)
        self.breaks("ready")

    def test_one_that_is_never_ready_again(self):
        self.fault("isolate", ["n1"], 2.5)
        self.ask(during=503, after=503)
        self.breaks("ready")
