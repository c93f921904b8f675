# 553 (K1). A shard that loses two disks stops until the whole ledger is salvaged

**Found by** comparing the fault model with the brief. **It is fixed where one replica survives and was not late**, by [the rebuild](../decisions/rebuild.md). What follows was written before log marks, which tell the two histories apart. It still holds for a late survivor, or none.

**The shard cannot serve again by itself.** Let A, B and C be its replicas, and C be cut off. In one history A and B confirm a payment, as they must, since one node may fail. In the other, nobody pays. Then A and B are destroyed.
C and every other node are the same in both. To serve the old balance is right in the second, and spends it twice in the first. So the brief has such a shard refuse its writes.

**Its last answers cannot be kept,** by the same two histories. A write to the archive before each answer would be a fourth copy, as five replicas are two more. That moves the number of losses which it takes, and ends no such history.

**The other shards need not stop, but they do.** They serve for as long as the operator waits, and stop from the halt until the restore: 31 s in [the one measured run](../decisions/salvage.md#what-was-measured), and the lease unless the lost nodes are known to be off. That loses nothing and answers nothing wrongly.
The guide now has the operator shorten the lease first, so that it runs out while they serve.

**What was tried.** [Two designs](../decisions/salvage-beside-serving-shards.md) were built on the ledger's state machine. A new epoch alone failed: two groups answered for one key in 1,851 seeds of 2,000.
Generations of groups, with a lease, held in 200,000 seeds of plain transfers. So no argument rules a fix out.

**Left to try:** the second design in the nodes, the archive and the fence. It is unfinished, and has not failed.

**The tests** of the rebuild are in `crates/sim/scripts/rebuild`. `known_bug_k1_*`, in which all three replicas are lost and the salvage stops a healthy shard, is still expected to fail.
