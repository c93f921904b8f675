"""The list of shards by which a fault on two nodes is judged."""

import asyncio
import unittest
from unittest import mock

from recorder.steward import Steward

WHOLE = [{"prefix": "", "epoch": 1, "replicas": ["n1", "n2", "n3"]}]
HALVES = [{"prefix": bit, "epoch": 2, "replicas": ["n1", "n4", "n5"]} for bit in "01"]


class AgreedShards(unittest.TestCase):
    def agree(self, **lists):
        """Each node gives its lists in turn, and is silent for a None. Returns the result, and whether the claim held."""

        async def shards(node, patience):
            listed = lists[node].pop(0)
            return (200, {"shards": listed}) if listed else (0, None)

        steward = Steward(api := mock.Mock(nodes=lists, shards=shards), {}, None)
        steward.shards = WHOLE
        return asyncio.run(steward.agreed_shards()), api.writer.write.call_args.kwargs["holds"]

    def test_it_waits_for_a_node_that_is_silent_or_trails(self):
        self.assertEqual(self.agree(n1=[None, WHOLE, HALVES], n2=[WHOLE, HALVES, HALVES]), (HALVES, True))

    @mock.patch("recorder.steward.AGREEING", -1)
    def test_nodes_that_never_agree_are_a_breach(self):
        self.assertEqual(self.agree(n1=[WHOLE], n2=[HALVES]), (None, False))
