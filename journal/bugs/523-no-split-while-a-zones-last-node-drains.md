# 523. No split succeeds while a zone's only live node drains

**Found by** independent testing of the fix of bug 344.

**How it showed.** 23 splits of 23 found no place. The script is `scripts/machines/523.py`.

**Cause.** A voter got a placeholder if it had a notice, but not if it was merely drained.

**Fix.** Any voter whose node is not meant to serve gets one.

**Cost.** The new shard has two replicas until that zone has a place.

**Test.** `a_shard_splits_while_the_last_live_node_of_a_zone_drains`.
