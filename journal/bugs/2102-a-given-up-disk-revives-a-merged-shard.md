# 2102. A disk that was given up for one shard revived another

**Found by** reading the core, and then by independent testing on real processes. **A balance was spent twice.**

**How it showed.** A crew of L and O merged its shard away while S slept. L's disk was later lost, and `trust --lost L` was given for another shard. S heard of that, O was restored, and the two elected a leader without L.

**Cause.** A disk's fate excused its voter in every roster that named it, from meeting a crew and from the scribes. That assumes that the disk is the roster's one harmed replica, which is false if the group had ended or moved before it was lost.

**Fix.** The fate counts only at a replica that the operator's `trust` was meant for. A first form did that only for scribes, on the wrong guess that a group drops its crew before it ends.

**Tests.** `lost_members::a_crew_is_not_bypassed_on_a_word_*` and `scribes::but_not_on_a_word_*`. Both fail with the planted bug `any-fate-frees-a-winner`. They test the rule, and stage no merge. The script no longer shows it.

**Cost.** A shard that comes to wait for that disk only after the `trust`, or whose winner has restarted since, needs the command again. Status asks for it.
