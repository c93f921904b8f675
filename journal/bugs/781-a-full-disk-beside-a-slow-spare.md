# 781. A shard stays on a full disk while the only spare counts as slow

**Found by** the simulator, on `56818b3e`: seed 2000773 of `slow`.

**How it showed.** The only spare had stalled, and was called slow for 30 s more. Every merge was aborted meanwhile.

**Cause.** A move off a full disk took no slow node, though a repair prefers one to a full disk.

**Fix.** It takes a slow node if there is no sound one. It still takes no degraded one.

**Cost.** The shard may get a slow voter.

**Test.** `a_replica_leaves_a_full_disk_for_a_slow_node_*` failed without the fix. The seed passed with it.
