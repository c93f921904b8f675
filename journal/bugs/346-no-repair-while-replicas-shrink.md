# 346. `leave` and repair do nothing while a zone is out and the policy asks for fewer replicas

**Found by** independent testing of durability and membership, on `158f405f`.

**How it showed.** `leave` timed out beside an idle machine of its own zone.

**Cause.** The newcomer was judged by the rule for three, one in a zone, but beside the four other voters.

**Fix.** A group that lacks the sound voters for its new size is mended by the rule for its present one. That was already so for a group that grows.

**Cost.** It may copy a replica that it drops once the zone is back.

**Test.** `a_node_leaves_while_a_zone_is_out_and_the_policy_asks_for_fewer_replicas`, which fails without the fix.
