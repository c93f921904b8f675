# 693. An outbid order stops the shards that obeyed it

**Found by** independent testing of membership.

**How it showed.** A cluster of five replicas parted during its first `policy --replicas 3`. A shard on the small side shrank, and the large side confirmed another change. After the healing that shard refused everything for 6.6 s, until it had five voters again. After a power cut meanwhile it needed `trust`.

**Cause.** A node took three voters for enough only while the *present* policy named a number. The policy that outbid the order named none, so the shard passed for a founder's that was still growing.

**Fix.** That a number was ever named now only goes from false to true. A node keeps the first policy that named one. While the present policy names none, it logs that one before it, and tells it to each node that compares hints with it.
These are the old record and message, and an earlier policy gives way as ever, so it needs no format.

We rejected two others. Rewriting the later policy's version could outbid a confirmed change. Always taking three voters for enough would let a new cluster serve before it has the copies that it was founded with.

**Cost.** One small message for each comparison of hints, in such a cluster only. A node that missed the order learns of it by those comparisons, which takes seconds.

**Tests.** `a_shard_that_has_shrunk_for_an_order_that_is_then_outbid_still_counts_as_formed`, and the script (`scripts/core/693-outbid.py`).
