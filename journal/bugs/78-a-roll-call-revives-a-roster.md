# 78. A roll call revived a roster that had been left behind

**Found by** a tester of the fix of [bug 58](58-a-power-cut-with-a-copy-older-than-its-replica.md), on real processes. No release had this bug.

**How it showed.** Two machines were made from a spare's image, and a shard moved to them while one of its members was down and the archive was away. After a power cut two other nodes came back on old copies, and the
two clones were slower to start. The old roster elected a leader, **and a balance was spent twice**, in 3 runs of 3 on `30d53e97`. When the clones came back the first payment was gone, and status said that all was well.

**Cause.** The roll call excused a lost voter if no node in the archive's list knew of a later roster. Only a node that started on an empty folder was put in that list.

**Fix.** The roll call is gone, with its four messages, its record and the archive's list. No voter is excused from a unanimous election.

Listing the clones would have closed this case. But it was the third of its kind, and a fourth was known:

| who said that it knew of nothing | what had mended it |
| --- | --- |
| A node whose volume was mounted late | A new disk objected in its first boot. |
| The same, after a second power cut | It objected until it had seen every shard do without the node's earlier disks. |
| A clone, which was never asked | |
| The folder of an earlier late mount, which a second one uncovers | Nothing. It was counted as an old copy, though no disk had been harmed. This was not staged. |

All four come from taking the lack of an objection for proof, which needs a complete list of disks that nobody can keep. A wait for `trust` is the lesser harm.

**Tests.** `clones::a_roster_that_was_left_behind_elects_nobody_though_only_clones_know_of_the_later_one`, on processes, which fails on `30d53e97`. The earlier attacks stay, as the scripts `disks/left-behind-*`.

**Cost.** Bug 58 is open again: after a power cut, a shard one of whose folders is older than its replica waits for `trust`. A node that joins no longer has to write to the archive.

**What was tried to break it.** On real processes, the case with clones and its form with two late mounts now leave the second payment unanswered. The outside check's scenes of power cuts, late mounts, and shards that were moved or merged away all held.
