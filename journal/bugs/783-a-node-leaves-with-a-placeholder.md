# 783. A node leaves though a new shard names a placeholder on its disk

**Found by** the simulator, on `ac50694d`: seed 1836 of `notices`.

**How it shows.** A shard splits while a zone has no place, so the new group names a placeholder on a leaving node. A place appears, the giver's voter moves, and the node leaves and is destroyed.
If the new group loses one more disk before it has replaced the placeholder, it never elects a leader. Promise 32 says that only one disk was lost.

**Cause.** A node has left once it holds no replica, and a placeholder that has not been made is none.

**Open.** No fix was tried. The node would have to remember each split whose roster names its disk, since a sealed split's group has no route to show that.

**Test.** `known_bug_783_*` is expected to fail.
