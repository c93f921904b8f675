# 125. A shard stayed without a leader, since `trust` would take an old copy along with its replacement

**Found by** the simulator's seeds.

**How it showed.** Seed 12111917 of `--faults sleepers` on `403984f8` ended with a shard that had no leader (G10, G11). It reported no wrong answer. It does the same on `77d12cef`.

**Cause.** `trust` took all of a node's replicas of a shard, unless one of them had applied a roster that demotes the other.

| at | what happened |
| --- | --- |
| 0.9 s | n0 was put back on a copy. Its replica was then replaced by a new one on the same node. |
| 1.68 s | n0 lost power when the new replica had been promoted, and just before the old one was demoted. It learned of no later roster. |
| 2.0 s | The voters were n5, n4 and n0's new replica. |
| 13.8 s | Every machine had lost power. n4 was put back on a copy from before its replica, so no election could be unanimous. |
| 28.9 s | The operator trusted n5. The shard needed n0's new replica too, but `trust` would have vouched for the old copy beside it, so the operator held back. |

No replica was taken for an old copy by its boots, so by reading this is older than the fixes of bugs 100 and 102. It is what was left of [an earlier bug](../verification/bugs.md#a-demoted-replica-would-have-been-trusted-with-its-replacement).

**Fix.** A node with two replicas of one group that both wait for `trust` asks the other voters' nodes for their status. If one of those has applied a later roster in which the older replica does not vote, `trust` passes
that replica over, and `pennyrail status` says so. An answer can only keep a replica from being trusted, so `trust` vouches for nothing that it did not before. The simulated operator reads the same mark that status does.

A repair is over when the old replica is removed, and by then a majority has its demotion on disk. So whichever majority is left knows of it. If a second disk is lost before any survivor has applied the demotion, two of the shard's
replicas are harmed at once, which is beyond the fault model. The joint quorum then needs the older replica, and `trust` takes both as before.

**What was not chosen.** To pass over every replica whose replacement is on its node [was tried before](../verification/simulator.md#what-it-holds-back-from), and stuck more seeds, since the older one is often needed.
Gossip carries rosters too, but a stale route with a leader outranks a later one with none, and a split's new group has no route.

**Tests.** The script `disks/old-copy-beside-its-replacement` was the expected failure. In `disks/old-copy-beside-a-replacement-that-missed-its-promotion` the replacement is still a learner on its own disk.
`disks/trust-takes-a-replica-that-is-still-leaving` shows that the older replica is still trusted while it is needed. With the fix applied to `403984f8`, seed 12111917 reaches the operator at the same moment, one replica on n0 is trusted, and it passes.
`it_says_that_trust_takes_a_replacement_alone_whose_node_lost_power_before_the_repair_was_over` stages the power cut on real processes, and reads status.
Seeds 12,500,000..12,503,000 of `--faults sleepers` and 12,600,000..12,600,300 of `--faults trust` pass with the fix. The case is so rare that they mostly show that nothing else broke.

**Cost.** None in format. While two such replicas wait, their node asks each other voter's node for its status five times a second. What it learns is not logged. So a `trust` that comes just after a restart, before any answer, takes both as before.
If the only node that knew of the demotion is then lost too, the others may need the older replica again, and its node must be restarted before `trust` takes it.

**What was tried to break it.** A tester cut the power amid repairs in 135 runs of real processes, over 50 of them beside nodes of the last release. Every balance was exact. But in that last case, which takes no restored folder, status said only to bring back a node that was up,
or else to restore the ledger. It now says which node to restart: `a_node_that_withholds_a_vote_which_is_still_needed_is_to_be_restarted`, in `crates/monitor/tests/surveys.rs`. That restart is a cost of the fix.
To let the node forget by itself was not chosen: a `trust` could then take an old copy just after status had said that it would not.
