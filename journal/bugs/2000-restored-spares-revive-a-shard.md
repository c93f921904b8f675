# 2000. Two restored spares revived a shard that had ended

**Found by** independent testing of the core, on real processes. **A balance was spent twice.**

**How it showed.** n4 and n5 were saved with their memory while idle. A split put a shard on n4, n5 and n6. n6 was cut off, and the shard was merged away. n4 and n5 were restored beside n6, which invited them, won every vote, and paid the same money again.

**Cause.** "A replica is made once" rested on the boot and the tombstone. A restored machine has the same boot and no tombstone.

**Fix.** No voter is made blank, and an empty replica gives up once another's log shows that it has had an entry (`consensus/infancy.rs`). [The decision](../decisions/evidence.md) has the exceptions, and the first form, which stopped shards. It needs no new format.

**Tests.** `restored_memory::restored_spares_*` and `nor_do_they_*`, which failed under 18 to 20 seeds of 20. `sim seeds --faults restored-sleepers` finds the planted bug `voter-is-made-again` under 2 seeds of 60. The script that found it no longer shows it.

**Cost.** A machine that goes back with its memory to before it held a shard is replaced, like one that has rebooted on such a copy. If it was a member of a crew, the shard waits for `trust` (bug 1733).
A split whose new group loses its first leader before every member exists may be aborted.
