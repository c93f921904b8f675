# 584. The receipts for a dead shard pass their limit

**Found by** playing `dead-shard-refuses-only-its-own` under other seeds. Some took 161 transfers, for a limit of 160.

**Cause.** The count of receipts that were admitted and not yet queued could be too low. It left out those admitted while the outbox was far from its limit. And it was capped by the commands in flight,
which lack the rest of a bundle, a transfer's fees, and what has been applied but not sorted. Which of these the seeds met was not traced.

**Fix.** The sender counts every admission, and lowers that count only once all applied receipts are in their queues.

**What broke the first version.** A transfer's fees counted against each other, so under a limit of four, one with five fees waited for ever. Seven of 1,200 seeds showed it. A transfer is now judged whole, so the last one's fees can pass the limit.

**Cost.** Two additions for each receipt.

**Test.** `the_receipts_for_a_dead_shard_never_pass_their_limit` plays 200 seeds, steadily and in a burst. It failed without the fix.
