# 690. A shard circles among full disks

**Found by** independent testing of the fix of [581](581-a-shard-stays-on-a-full-disk.md).

**How it showed.** Seven disks were each fit while empty, and short once they held the one shard. It was copied about 100 times in 150 s, with no load.

**Cause.** Only the leader remembers which nodes it has tried. It moved off its own disk too, so nearly every move made a new leader, which paused for nothing.

**Fix.** A leader moves its own replica only once it has led for 10 s without moving another, and only to a node that it has not tried. For any other it waits twice as long as the longest pause of the others' moves, which [bug 714](714-a-leader-stays-on-a-full-disk.md) has shortened.

The first version let a leader that had moved nobody go at once. Its test passed by chance, until another change shifted the run: each new leader then moved itself first, 73 times in 50 s.

A node could instead report less room for accounts after it has been short. We did not build that: it would also keep repairs and splits from a disk that has since been mended.

**Cost.** The leader's full disk is relieved last. A change of leader for another reason still starts the count again.

**Tests.** `a_shard_does_not_circle_among_disks_that_are_all_too_small_for_it`, `a_shard_leaves_its_leaders_full_disk_too`, and the script (`scripts/salvage/690-circle.py`), which now counts 9 copies.
