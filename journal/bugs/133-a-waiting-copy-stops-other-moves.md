# 133. A handoff that waited for a dead shard stopped the moves of healthy ones

**Found by** a tester of the core, on real processes.

**How it showed.** A shard lost its majority while it was being merged away. A third shard, which shared nodes with the receiver, had not left a drained node after 60 s, beside an idle spare (D3, D20). Status blamed a lack of room. No payment was affected.

**Cause.** A move waits until its leader's node and its target are in no other copy. Every replica in a handoff counted as one, though nothing was being copied, and a receiver cannot end a handoff without its giver.
By reading, a shard that died with a learner in its roster kept moves away from that learner's node in the same way.

**Fix.** A replica in a handoff, or one that has no marker yet, counts as a copy only for 5 s after its last parcel or slice. A leader disregards a roster that it has seen changing for 20 s; if that copy is alive, its node still says so.

**Tests.** The script `many-seeds/drain-beside-a-merge-that-waits`, and `the_learner_of_a_dead_shard_keeps_a_drain_from_its_node_only_for_a_while` in `crates/placement`. Each fails without its part of the fix. In the first case the shard now moves in a second.

**Cost.** A copy that pauses for over 5 s may find another beside it when it goes on. A strained node may lose a second replica while its first is still being copied, after 20 s.

**The attack on the fix.** In one run by a tester, on real processes, a healthy shard left a drained node in 2.5 s, beside a waiting new group whose giver was dead. The rule about stale learners was not attacked.
