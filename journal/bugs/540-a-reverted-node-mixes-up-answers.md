# 540. A reverted node gave one payment another's answer

**Found by** the simulator's random reverts, at seed 391. It is in `158f405f`.

**How it showed.** A node relayed a payment to a shard that had no leader, and was reverted. It relayed another, and answered that as committed. Only the first had been paid.

**Cause.** A node counts its calls, so it used the same id again. Answers between nodes outlive their connections.

**Fix.** A node's id for a call includes 32 bits of a hash of the call's time, key and transfer. A client's answers end with its connection, so it goes on counting.

**Tests.** `a_node_that_counts_again_gives_another_payment_another_id`, and that search.

**Cost.** A hash for each call that a node makes.

**The same mistake elsewhere.** A reverted node also draws the same random numbers. The store refuses a file's name that is taken. Ids of groups and replicas count only once they are committed, which was not enough: see [bug 1976](1976-a-reverted-machine-draws-the-same-ids.md).
