# 2200. One wiped node could stop a restore for good

**Found by** the simulator's test `a_load_goes_on_after_a_fault_in_the_middle_of_it`, whose seed 11 came to meet it after other changes. Of 52 seeds, 3 did.

**How it showed.** Twelve nodes restored sixteen shards, and one node was wiped meanwhile. One shard never loaded. Its voters were the founder and the wiped node, so it could elect no leader. Nothing was lost, since the backup was still there.

**Cause.** A restored shard begins on the founder alone, and gained one voter at a time. With two it needs both, even to replace one. The shards of a restore pass that stage at different moments, so some shard is at it for most of the first seconds.

**Fix.** It gains all the voters that it needs through one joint roster, as a shard does whose number of replicas is raised.

**Tests.** That test, unchanged, which now passes under those 52 seeds. `a_restored_shard_never_has_two_voters`, in `crates/sim/tests/suite/restores.rs`, and the planted bug `restored-shard-grows-by-one`.

**Cost.** A restored shard takes no learner until it has places for all. It could load nothing before that anyway. No format changes.

**Not changed.** A new cluster's first shard still has two voters for a while. It holds nothing then.
