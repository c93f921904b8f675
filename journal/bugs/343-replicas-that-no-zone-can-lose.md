# 343. A number of replicas is accepted that one zone can stop

**Found by** independent testing of durability and membership, on `158f405f`.

**How it showed.** `policy --replicas 4` in three zones, or 5 with a dead fifth machine, left two of four voters in one zone for good.

**Cause.** Nothing refused four, and the leader counts records, which do not show that an idle node is dead.

**Fix.** The leader refuses a number of which a zone would hold half. The caller asks the idle nodes that the number relies on, by the check that a drain already had.

**Cost.** None in service. A script that asks for four replicas in three zones is refused.

**Test.** `a_number_of_which_one_of_three_zones_would_hold_half_is_refused` and `more_replicas_that_would_rely_on_a_machine_that_is_gone_are_refused`. Both fail without the fix.

**What that left, and its fix.** `init --replicas 4` was accepted. So was four in one zone or in four, which can become three, and a dead *voter* still counted as a machine, as independent testing of the core showed (`scripts/core/343.py`).

- If the founder, or any node, names a zone, `init` and `policy` refuse one, two and four.
- Zones that are named later, a restore and an older cluster can still have such a number. To refuse those would keep a ledger from starting, so status warns with `replicas_unfit_for_zones`.
- A caller that raises the number asks every node, and not only the idle ones.
- A machine that dies just after the order [leaves the shards at three](264-four-voters-in-three-zones.md).

The tests are `init_refuses_a_number_of_replicas_that_a_zone_could_stop`, `status_warns_of_four_replicas_in_three_zones` and `more_replicas_that_would_rely_on_a_dead_voter_are_refused`.
