"""As test_judge.py, for tokens, batches and upkeep."""

from tests.test_judge import Case

READER = {"id": "t", "scopes": ["read"]}
SHED = {"code": "outcome_unknown", "detail": "the node has more work than it can take"}


class Knocking(Case):
    def setUp(self):
        super().setUp()
        self.ledger.lines["node"].append({"name": "n1", "addr": "one:7100"})
        self.ledger.note("mint", 201, {"id": "t", "unconfirmed": []})

    def knock(self, status, action="read", bearer=READER, reply=None):
        self.ledger.note("door", status, reply, bearer=bearer, action=action)

    def revoke(self, *unconfirmed):
        self.ledger.note("revoke", 200, {"unconfirmed": unconfirmed}, id="t")


class Doors(Knocking):
    def test_an_honest_life_passes(self):
        self.knock(200)
        self.knock(403, "pay")
        self.revoke()
        self.knock(401)
        self.holds()

    def test_a_stranger_who_gets_in(self):
        self.knock(200, bearer={"id": None, "scopes": []})
        self.breaks("strangers")

    def test_a_node_that_has_just_started_may_put_a_stranger_off(self):
        self.ledger.fault("one", ["n1"], 0, "kill")
        reply = {"code": "unavailable", "detail": "this node has not heard from the others yet"}
        self.knock(503, bearer={"id": None, "scopes": []}, reply=reply)
        self.holds()

    def test_a_revoked_token_that_is_let_in_by_a_node_that_is_cut_off(self):
        self.revoke()
        self.ledger.fault("one", ["n1"], 0)
        self.knock(503, "pay", reply={"code": "outcome_unknown", "detail": "no answer came in time"})
        self.breaks("revoked")

    def test_a_healthy_node_may_not(self):
        self.knock(503, bearer={"id": None, "scopes": []})
        self.breaks("strangers")

    def test_service_without_tls(self):
        self.ledger.note("without_tls", 200, None)
        self.breaks("strangers")

    def test_a_reader_who_pays(self):
        self.knock(422, "pay")
        self.breaks("scopes")

    def test_a_batch_that_gets_round_the_payers(self):
        bearer = {"id": "t", "scopes": ["pay"], "payers": ["1"]}
        self.knock(200, "batch_from_another", bearer, {"outcomes": [{"status": 201}]})
        self.breaks("scopes")

    def test_an_overloaded_node_may_refuse_a_batch_unread(self):
        self.ledger.fault("load", [], 1)
        self.knock(503, "batch_from_another", reply=SHED)
        self.ledger.note("bad_batch", 503, SHED)
        self.holds()

    def test_but_not_without_an_overload(self):
        self.knock(503, "batch_from_another", reply=SHED)
        self.breaks("scopes")

    def test_nor_a_single_payment(self):
        self.ledger.fault("load", [], 1)
        self.knock(503, "pay", reply=SHED)
        self.breaks("scopes")

    def test_a_token_that_is_lost(self):
        self.knock(401)
        self.breaks("scopes")

    def test_a_revoked_token_at_a_node_that_confirmed(self):
        self.revoke("two:7100")
        self.knock(200)
        self.breaks("revoked")

    def test_a_healthy_node_that_is_called_unconfirmed(self):
        self.revoke("one:7100")
        self.breaks("revoked")

    def test_a_revoked_token_at_a_node_that_was_wiped(self):
        self.revoke()
        self.ledger.fault("one", ["n1"], 0)
        self.ledger.lines["fault"][-1]["do"] = "wipe"
        self.knock(200)
        self.breaks("revoked")

    def test_an_unconfirmed_node_may_be_behind_for_a_moment(self):
        self.ledger.fault("one", ["n1"], 0)
        self.revoke("one:7100")
        self.knock(200)
        self.holds()

    def test_an_unconfirmed_node_that_never_learns(self):
        self.ledger.fault("one", ["n1"], 0)
        self.revoke("one:7100")
        self.ledger.now += 3
        self.knock(200)
        self.breaks("revoked")

    def test_a_revocation_that_a_restart_undoes(self):
        self.revoke()
        self.ledger.fault("one", ["n1"], 0)
        self.knock(200)
        self.breaks("revoked")

    def test_a_connection_that_stays_open(self):
        self.revoke()
        self.ledger.note("hang_up", 0, None, id="t")["end"] += 2
        self.breaks("revoked")

    def linger(self, do, dead, used=0):
        self.ledger.fault("one", ["n1"], 1)
        self.ledger.lines["fault"][-1]["do"] = do
        self.ledger.now += 8
        self.revoke()
        self.ledger.note("hang_up", 0, None, id="t", used=used, dead=dead)["end"] += 5

    def test_a_connection_that_died_in_a_power_cut(self):
        self.linger("power_cut", dead=True)
        self.holds()

    def test_one_that_the_node_still_holds(self):
        self.linger("power_cut", dead=False)
        self.breaks("revoked")

    def test_one_that_was_used_since(self):
        self.linger("power_cut", dead=True, used=5)
        self.breaks("revoked")

    def test_one_whose_node_only_paused(self):
        self.linger("pause", dead=True)
        self.breaks("revoked")

    def test_a_token_that_outruns_its_rate(self):
        self.ledger.note("crowd", 0, None, rate=20, statuses=[200] * 30)
        self.breaks("limits")


class Batches(Case):
    def test_outcomes_out_of_order(self):
        self.ledger.note("batch", 200, {"outcomes": [{"id": "b"}, {"id": "a"}]}, keys=["a", "b"])
        self.breaks("batches")

    def put_off_bad_input(self, down, detail="this node has not heard from the others", do="kill"):
        self.ledger.fault("one", [down], 1, do)
        for kind in ("nonsense", "bad_batch"):
            self.ledger.note(kind, 503, {"code": "unavailable", "detail": detail})

    def test_a_node_that_has_just_started_may_look_at_no_input(self):
        self.put_off_bad_input("n1")
        self.holds()

    def test_but_not_one_that_stayed_up(self):
        self.put_off_bad_input("n2")
        self.breaks("input"), self.breaks("batches")

    def test_nor_one_that_was_only_paused(self):
        self.put_off_bad_input("n1", do="pause")
        self.breaks("input"), self.breaks("batches")

    def test_nor_for_another_reason(self):
        self.put_off_bad_input("n1", detail="try again")
        self.breaks("input"), self.breaks("batches")

    def test_a_malformed_batch_that_is_taken(self):
        self.ledger.note("bad_batch", 200, {})
        self.breaks("batches")


class Upkeep(Case):
    def fail_a_probe(self):
        attempt = {**self.ledger.probe(), "status": 0, "reply": None}
        self.ledger.lines["transfer"].append(attempt)

    def test_a_payment_that_fails_as_another_node_stops(self):
        self.ledger.fault("one", ["n2"], 1, gentle=True)
        self.fail_a_probe()
        self.breaks("gentle")

    def test_a_caller_of_the_stopping_node_may_lose_its_connection(self):
        self.ledger.fault("one", ["n1"], 1, gentle=True)
        self.fail_a_probe()
        self.holds()

    def test_a_drain_that_leaves_a_shard_short(self):
        self.ledger.fault("one", [], 1, gentle=True)
        self.ledger.lines["fault"][-1]["do"] = "drain"
        self.ledger.shards("")["reply"]["shards"][0]["replicas"].pop()
        self.breaks("drain")

    def test_a_hung_disk_that_is_never_replaced(self):
        self.ledger.fault("one", ["n2"], 30, replaced_in=20)
        self.ledger.now += 21
        self.ledger.shards("")
        self.breaks("mends")

    def test_an_untrue_claim(self):
        self.ledger.lines["claim"].append({"promise": "disk", "text": "it stops", "holds": False})
        self.breaks("disk")
