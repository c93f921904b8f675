# 581. A shard stays on a full disk, and splits choose one

**Found by** [the seeds' aftermath](../decisions/aftermath.md), in 14 of its first 900 runs.

**How it showed.** One node was short of disk, and others had room. Every merge into a shard with a replica there was aborted, without end. In other runs every split was refused with "a node that would take part is short of disk".

**Causes.** Nothing moved a replica off such a node. And placement ranked it alike with one that is slow or has little memory to spare, though only it fails a split.

**Fix.** It is a reason to move, and such a node ranks last.

A node that holds less says that it is fit again, so two full disks would pass a shard back and forth. A leader therefore counts the nodes that it has tried, takes the least tried, and waits longer before each repeat.
Free bytes in a survey's answer would be exact, but need a new message, and so would not work before an upgrade.

**What broke the first version.** It moved only to a fit node, and in a cluster that is short of memory all are strained. And it overlooked the leader's own disk.

**Cost.** Copies that were not made before. A new leader forgets what was tried.

**Tests.** `a_shard_leaves_a_full_disk_for_one_that_has_room` failed without the fix, and so did `passing` seed 256 and `notices` seed 274 without the ranking. `two_full_disks_do_not_keep_passing_a_shard_between_them` bounds the cost.
