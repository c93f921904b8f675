# 68. The absent nodes of a sealed split's receiver were disowned

**Found by** a second reader of the fixes to status and drains.

**How it showed.** A split was sealed, and the three nodes of its receiver went down. Status said of them that "no shard counts on such a node", `drain` said that each was empty, and `remove` forgot it.
An operator who then deleted their folders, as the guide says, would have ended half of the ledger: nothing undoes a seal, and no other group can take those keys.

**Cause.** No route leads to a receiver before its activation. The checks of [bug 26](26-no-route-to-a-shard-without-a-leader.md) and [bug 62](62-drain-calls-an-absent-node-empty.md) asked only whether every key
had a route, and the sealed keys still had the giver's old one.

**Fix.** They now ask that no route be partly out of date. Until then a silent node is `dead` and not `off`, is not called empty, and cannot be removed.

**Test.** `an_absent_node_of_a_sealed_splits_receiver_is_not_disowned` in `crates/pennyrail/tests/processes/isolation.rs`, which fails without the fix.

**Cost.** That holds for every silent node, since the receiver's are not named. So a status that is taken in the milliseconds of a seal shows a node that is `off` as `dead`.

**What was tried to break it.** A tester found two gaps on real processes, which are [bug 80](80-drain-overlooks-an-unsealed-split.md) and [bug 81](81-drain-believes-a-node-without-its-volume.md).
