# 343. A number of replicas is accepted that one zone can stop

**Found by** independent testing of durability and membership, on `158f405f`.

**How it showed.** `policy --replicas 4` in three zones, or 5 with a dead fifth machine, left two of four voters in one zone for good.

**Cause.** Nothing refused four, and the leader counts records, which do not show that an idle node is dead.

**Fix.** The leader refuses a number of which a zone would hold half. The caller asks the idle nodes that the number relies on, by the check that a drain already had.

**Cost.** None in service. A script that asks for four replicas in three zones is refused.

**Test.** `a_number_of_which_one_of_three_zones_would_hold_half_is_refused` and `more_replicas_that_would_rely_on_a_machine_that_is_gone_are_refused`. Both fail without the fix.

**What is left** belongs to [264](264-four-voters-in-three-zones.md). `init --replicas 4` is accepted, since a founder cannot know how many zones will join. So is the drain of a fourth zone, and a machine may die just after the order.
