# 100. A shard stays without a leader, since `trust` passes over a replica that was once an old copy

**Found by** the simulator's seeds. **It is open, and no fix has been tried.**

**How it showed.** Of 20,000 seeds of `--faults sleepers` on `1aff158b`, seed 9009150 ended with a shard that had no leader, though the operator had given `trust` (G10, G11). It reported no wrong answer.

**Cause.** Not fully traced. One voter's folder was rolled back, an election vouched for its replica, and its machine lost power a second later. A second voter's folder was then set aside, so no election could be unanimous.
At the end the first replica counted itself a known old copy, which `trust` passes over, and only the third was vouched for. Whether it was accused again, or the vouching had not reached its disk, is not known.
Nor is it known whether the bug is older than the latest fixes: 10,000 other seeds had passed before them.

**Test.** `known_bug_100_a_shard_serves_after_trust_though_one_replica_was_once_an_old_copy`, in `crates/sim/tests/sleepers.rs`, replays that seed.
