# 344. No split succeeds after a zone has left on notice

**Found by** independent testing of durability and membership, on `158f405f`.

**How it showed.** 76 splits of 76 were aborted.

**Cause.** A giver aborts if a node of the new group is drained, and it counted the node of a placeholder, where nothing is made. While the leaving nodes still ran, they were neither candidates nor silent, so the split had no place at all.

**Fix.** A placeholder's node is not counted, and a voter with a notice gets a placeholder as a silent one does.

**Cost.** None.

**Test.** `a_shard_splits_while_a_zone_is_leaving_on_notice_and_after_it_has_gone`, which fails without the fix.
