# 553 (K1). A shard that loses two disks stops until the whole ledger is salvaged

**Found by** comparing the fault model with the brief. **It is open.** It has three parts.

**The shard cannot serve again by itself.** Let A, B and C be its replicas, and C be cut off. In one history A and B confirm a payment, as they must, since one node may fail. In the other, nobody pays. Then A and B are destroyed.
C and every other node are the same in both. To serve the old balance is right in the second, and spends it twice in the first. So the brief has such a shard refuse its writes.

**Its last answers cannot be kept,** by the same two histories. A write to the archive before each answer would be a fourth copy, as five replicas are two more. That moves the number of losses which it takes, and ends no such history.

**The other shards need not stop, but they do.** They serve for as long as the operator waits, and stop from the halt until the restore: 31 s in [the one measured run](../decisions/salvage.md#what-was-measured), and the lease unless the lost nodes are known to be off. That loses nothing and answers nothing wrongly.
No argument rules out a salvage beside serving shards, and none has been built. It would need four things that the halt gives at once:

| it needs | because |
| --- | --- |
| a fence for one group | The lost nodes may return, and are a majority. Ownership ends only by a seal in the owner's own log, and a lease covers a whole node. |
| every shard to refuse that group's streams, for good | A late delivery would credit a debit that the salvage has not rebuilt. |
| a cut without that shard, from which no receipt to it is dropped | Credits must be paired with debits in one state. A range that is sealed for the lost group, or by it, is in no cut. |
| a loss account that is funded by live shards | The reserve may be in one. |

That is a second way to change ownership, beside the handoff, and the first that would rest on a clock.

**The test** is `known_bug_k1_*`, which is expected to fail.
