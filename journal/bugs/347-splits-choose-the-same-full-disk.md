# 347. Splits choose the same full disk again and again

**Found by** independent testing of durability and membership, on `158f405f`.

**How it showed.** Eight splits of eight chose the one idle node of four that had no room.

**Cause.** A node is short of disk only for the replicas that it holds, so it was fit again after each abort. A split remembered nothing.

**Fix.** A giver ranks last the nodes of a new group that took nothing. If the next attempt fails too, it avoids a random half of all those nodes. That serves for any fault of one node, not only a full disk.

**Cost.** The first attempt still takes 5 s to fail, and the next may be outside its copyset. A new leader forgets.

**Test.** `a_split_that_a_full_disk_has_failed_goes_elsewhere`, which fails without the fix.

**Tried against it.** The first fix, `4a05fb29`, kept only the nodes that two failed groups shared. Independent testing showed that splits then flip between two full disks for ever ([522](522-splits-flip-between-two-full-disks.md)).

**Not built.** A node could lower `accounts_that_fit` by its free bytes. But most of a busy shard's copy is records, which a survey does not count.
