# 351. Audits at several nodes refuse each other

**Found by** independent testing of the engine, on `158f405f`.

**How it showed.** With 24 readers at 24 nodes and no fault, 1,019 of 6,401 audits got a 503.

**Cause.** A shard kept its last four cuts, and each audit takes one. So an auditor that was four times slower than any other lost every round.
48 callers at 24 simulated nodes did not show it, since their latencies were even. One near and one distant auditor show it at once.

**Fix.** A shard keeps each cut for the 3 s in which an audit can ask for it, within 32 MiB. Cuts are not replicated, so no format changes. The first case then had no refusal in 3,380 audits.

**Rejected without being built.** A larger count only moves the limit, and would pin the receipts of old backlogs. A retry that joins a newer cut does not slow the quick auditor, whose first try succeeds.

**Cost.** Up to 32 MiB for each replica after a burst of audits, until the next audit. A cut with two million unacknowledged receipts takes about 2 MB, so in such a backlog a much slower auditor could still lose. That was not tried.

**Test.** `audits_at_one_node_refuse_none_at_a_distant_one`.
