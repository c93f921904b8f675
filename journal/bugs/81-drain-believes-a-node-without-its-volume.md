# 81. `drain` called a node empty whose volume was not mounted yet

**Found by** a tester of the fix of [bug 62](62-drain-calls-an-absent-node-empty.md), on real processes.

**How it showed.** After a power cut, two of a shard's nodes started before their volumes were mounted, and the third stayed off. Status said that nothing was kept on the two, and `drain` that each was empty.
The guide's next step deleted the true folders, which had been mounted meanwhile, and the shard was lost (D20, D23, B18). It showed in 3 runs of 3.

**Cause.** A node that answered was believed, though no running node had a route to that shard.

**Fix.** The rule of [bug 80](80-drain-overlooks-an-unsealed-split.md). While any shard's nodes are not known, status does not say that nothing is kept on a node either, and shows a drained one as `draining`.

**Test.** `a_node_whose_volume_is_not_mounted_is_not_called_empty`, in `crates/pennyrail/tests/processes/isolation.rs`. In the first case both drains now fail, and the shard serves once those nodes are restarted on their volumes.

**Cost.** No drain ends while any shard has no leader.

**What was tried to break it.** Two of a shard's nodes came back on empty folders or on old copies while the third stayed off, with and without a restart of all other nodes. `drain` called neither empty in any of the four cases, and `remove` refused the third.
