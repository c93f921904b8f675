# 1152. Status is well while the fence's place takes no writes

**Found by** independent testing, with the fence in a bucket that was full.

**How it showed.** Every revocation failed, and told the operator to wait for status, which said that all was well. A restore would have failed there too.

**Cause.** Revocations had just begun to need the fence, and a node's look at it only reads.

**Fix.** A node writes `leases/trial-write` after its first look, every 10 minutes, and after each look while a write fails. A failed revocation counts at once, and the next trial must store it too. Status shows `fence_unwritable`.
The status carries that as one known text in a lease's trouble, since its fields are frozen in format 5 and the fault is there too.

**What lost by argument.** A write at each look would give a versioned bucket 2,880 versions a day for each node. A conditional write stores nothing, but a full store may refuse it for its condition first. A warning for any failed look would come and go beside a slow store.

**The test** is `status_warns_while_the_fences_place_takes_no_writes`.
