"""As test_judge.py, for service at every node, overload and mending."""

from judge import judge
from tests.honest import ANN, RESERVE
from tests.test_judge import Case


class Service(Case):
    def fail_a_probe(self, after):
        self.ledger.now += after
        self.ledger.lines["transfer"].append({**self.ledger.probe(), "status": 0, "reply": None})

    def test_a_node_that_fails_calls_in_the_calm(self):
        self.fail_a_probe(after=0)
        self.breaks("service")

    def test_a_node_that_never_finds_the_new_leader(self):
        self.ledger.fault("one", ["n2"], 10)
        self.fail_a_probe(after=2.1)
        self.breaks("service")

    def test_a_call_may_fail_as_its_leader_does(self):
        self.ledger.fault("one", ["n2"], 10)
        self.fail_a_probe(after=0)
        self.holds()

    def lose_a_node_and_the_archive(self, node="n2"):
        self.ledger.shards("")
        self.ledger.fault("one", [], 10, "lose_archive")
        self.ledger.fault("one", [node], 4, "kill")

    def test_a_call_may_fail_while_a_node_and_the_archive_are_both_away(self):
        self.lose_a_node_and_the_archive()
        self.fail_a_probe(after=3.9)
        self.holds()

    def test_but_not_once_the_node_is_back(self):
        self.lose_a_node_and_the_archive()
        self.fail_a_probe(after=6.1)
        self.breaks("service")

    def test_nor_if_the_node_had_no_replica_of_its_shard(self):
        self.lose_a_node_and_the_archive("n4")
        self.fail_a_probe(after=2.1)
        self.breaks("service")

    def test_a_shard_that_lacks_both_may_stall(self):
        self.lose_a_node_and_the_archive()
        self.ledger.probe(wait=5.9)
        self.holds()

    def test_but_no_other(self):
        self.lose_a_node_and_the_archive("n4")
        self.ledger.probe(wait=1.1)
        self.breaks("leader")

    def test_except_a_range_that_was_moving_to_an_unknown_group(self):
        self.ledger.note("handoff", 202, {}, verb="split", moving="1")
        self.lose_a_node_and_the_archive("n4")
        self.ledger.probe(wait=5.9)
        self.assertFalse({"leader", "handoff", "archive"} & set(judge(self.ledger.close()).broken()))

    def test_a_stall_that_was_too_long_before_the_kill_is_not_excused(self):
        self.ledger.fault("one", [], 10, "lose_archive")
        probe = self.ledger.probe(wait=2.5)
        self.lose_a_node_and_the_archive()
        probe["end"] += 1
        self.breaks("leader")

    def test_an_audit_that_fails_in_the_calm(self):
        self.ledger.note("audit", 0, None)
        self.breaks("constant")

    def test_service_may_take_ten_seconds_to_return(self):
        self.ledger.fault("load", [], 8)
        self.fail_a_probe(after=17.9)
        self.holds()

    def test_but_no_longer(self):
        self.ledger.fault("load", [], 8)
        self.fail_a_probe(after=18.1)
        self.breaks("overload")


class Floods(Case):
    def flood(self, paid, put_off, balance):
        self.ledger.note("sink", 200, {"balance": balance}, sink="s")
        return self.ledger.note("flood", 200, None, sink="s", sent=10, paid=paid, put_off=put_off)

    def test_an_honest_flood_passes(self):
        self.flood(4, 6, balance=5)
        self.holds()

    def test_a_batch_that_is_dropped(self):
        self.flood(0, 0, balance=0)
        self.breaks("overload")

    def test_a_batch_that_waits_in_a_long_queue(self):
        self.flood(4, 6, balance=4)["end"] += 10
        self.breaks("overload")

    def test_a_flood_that_was_too_weak(self):
        self.flood(10, 0, balance=10)
        self.breaks("overload")

    def silence(self, do, node):
        self.flood(4, 6, balance=4)
        self.ledger.fault("one", [node], 1)
        self.ledger.lines["fault"][-1]["do"] = do
        self.flood(0, 0, balance=4)["status"] = 0

    def test_a_dead_node_need_not_answer(self):
        self.silence("kill", "n1")
        self.holds()

    def test_but_the_others_must(self):
        self.silence("kill", "n2")
        self.breaks("overload")

    def test_and_so_must_one_that_is_cut_off(self):
        self.silence("isolate", "n1")
        self.breaks("overload")

    def test_a_flooded_range_that_stays_sealed(self):
        self.ledger.fault("load", [], 12, moving="101")
        self.ledger.now += 3
        self.ledger.note("status", 200, {"handoffs": [{"stage": "sealed", "age_ms": 2500, "in_stage_ms": 2100}]})
        self.breaks("handoff")

    def test_payments_that_a_flood_loses(self):
        self.flood(4, 6, balance=3)
        self.breaks("kept")


class Mending(Case):
    def calm(self, health, handoff):
        self.ledger.fault("one", ["n2"], 0)
        self.ledger.note("status", 200, {"health": health})
        if handoff:
            self.ask(handoff)
        self.ledger.now += 15
        self.ledger.fault("one", ["n2"], 0)

    def ask(self, status):
        self.ledger.note("handoff", status, {"code": "conflict", "detail": "busy"}, verb="split", moving="1")

    def hold_back(self, during, after, late=0.3):
        at = self.ledger.now + late
        self.calm("ok", during)
        self.ledger.now += 1
        self.ledger.lines["still"].append({"at": at, "until": self.ledger.now})
        self.ask(after)

    def test_a_cluster_that_mends(self):
        self.calm("ok", 202)
        self.holds()

    def test_one_that_does_not(self):
        self.calm("warning", 202)
        self.breaks("mends")

    def test_one_that_refuses_every_handoff(self):
        self.calm("ok", 409)
        self.breaks("mends")

    def test_a_calm_in_which_none_was_asked_for(self):
        self.calm("ok", None)
        self.ask(202)
        self.breaks("mends")

    def test_a_handoff_that_was_held_back_may_begin_afterwards(self):
        self.hold_back(during=None, after=202)
        self.holds()

    def test_but_it_must(self):
        self.hold_back(during=None, after=409)
        self.breaks("mends")

    def test_a_refusal_before_they_were_held_back(self):
        self.hold_back(during=409, after=202)
        self.breaks("mends")

    def test_a_silence_before_they_were_held_back(self):
        self.hold_back(during=None, after=202, late=1)
        self.breaks("mends")

    def test_a_copy_that_is_left_behind(self):
        self.ledger.lines["copies"].append({"spare": 1, "seen": {"health": "ok"}})
        self.breaks("mends")


class Keys(Case):
    def test_an_old_key_that_is_never_answered(self):
        self.ledger.pay("top-up", RESERVE, ANN, 100, again=True).update(status=0, reply=None)
        self.breaks("forgotten")

    def test_a_rejection_that_is_not_kept(self):
        self.ledger.pay("a", ANN, RESERVE, 101)
        self.ledger.note("look_up", 404, {"code": "transfer_not_found", "detail": "no"}, payer=ANN, key="a", last=True)
        self.breaks("look_ups")

    def test_a_key_from_the_future_that_is_paid(self):
        self.ledger.note("future", 201, {})
        self.breaks("input")
