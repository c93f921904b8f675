"""As test_judge.py, for a ledger that scales by itself."""

from ids import bits_of
from tests.honest import ANN, BOB, RESERVE
from tests.test_judge import Case


def tree_around(account, depth):
    bits = bits_of(account)[:depth]
    return [bits, *(bits[:n] + "10"[int(bits[n])] for n in range(depth))]


class Scaling(Case):
    def decide(self, what, shard):
        self.ledger.lines["decided"].append({"at": self.ledger.now, "what": what, "shard": shard, "why": ""})

    def tide(self, paid, balance):
        self.ledger.note("sink", 200, {"balance": balance}, sink="s")
        self.ledger.note("tide", 200, None, sink="s", sent=10, paid=paid, put_off=10 - paid)

    def test_an_honest_tide_passes(self):
        self.tide(10, balance=10)
        self.holds()

    def test_a_tide_that_is_credited_twice(self):
        self.tide(10, balance=11)
        self.breaks("kept")

    def test_a_tide_that_is_put_off_for_ever(self):
        self.tide(9, balance=9)
        self.breaks("mends")

    def test_a_split_that_nobody_decided(self):
        self.ledger.shards(*tree_around(ANN, 4))
        self.breaks("scales")

    def test_a_deep_tree_passes(self):
        self.decide("split", "")
        self.ledger.shards(*tree_around(ANN, 6))
        self.holds()

    def test_a_hole_in_a_deep_tree(self):
        self.decide("split", "")
        self.ledger.shards(*tree_around(ANN, 6)[:-1])
        self.breaks("owner")

    def test_its_own_handoff_has_two_seconds(self):
        self.decide("split", "")
        self.ledger.probe(wait=1.9)
        self.holds()

    def test_but_no_more(self):
        self.decide("split", "")
        self.ledger.probe(wait=2.1)
        self.breaks("handoff")

    def test_a_move_has_only_one(self):
        self.decide("add a learner on n4", "")
        self.ledger.probe(wait=1.1)
        self.breaks("leader")

    def test_one_part_of_a_prefix_does_not_hide_a_stall_of_another(self):
        self.decide("add a learner on n4", "")
        self.ledger.shards(*tree_around(RESERVE, 6))
        prefix = bits_of(RESERVE)[:3]
        self.ledger.pay("slow", RESERVE, BOB, 1, probe=prefix)["end"] += 1.5
        for n in range(80):
            self.ledger.pay(f"quick {n}", ANN, BOB, 1, probe=prefix)
        self.breaks("leader")
