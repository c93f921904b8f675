# 783. A node leaves though a new shard names a placeholder on its disk

**Found by** the simulator, on `ac50694d`: seed 1836 of `notices`.

**How it shows.** A shard splits while a zone has no place, so the new group names a placeholder on a leaving node. A place appears, the giver's voter moves, and the node leaves and is destroyed.
If the new group loses one more disk before it has replaced the placeholder, it never elects a leader. Promise 32 says that only one disk was lost.

**Cause.** A node has left once it holds no replica, and a placeholder that has not been made is none.

**Fix.** A sealed half keeps its giver's route from before the seal, and a placeholder is always on the disk of one of the giver's voters. So a node does not leave while that route names it,
unless its own replica of the giver showed that the split has no placeholder there. For that route to name it, a giver seals only while each placeholder's node is still its voter, and otherwise aborts.

**Cost.** A node that has restarted since its replica moved waits until the sealed split has ended.

**Tests.** Two in `crates/sim/tests/suite/repairs.rs`, each with a planted bug.
