# 368. Retries for a dead shard used up the token's rate

**Found by** independent testing of the Rust library and of the packages, on real processes.

**How it showed.** While one shard had no majority, a client's payments in a healthy one took over 1 s: up to 5% of them in Rust, and a quarter in Python.

**Cause.** The library took any refusal but `NoOwner` for a sign of life. `TooFast` says nothing of the shard, so it reset the circuit breaker, and every held call was sent again.

**Fix.** `TooFast`, `Overloaded` and `Crowded` end no outage.

**Test.** `a_refusal_for_the_tokens_rate_ends_no_outage`.

**Cost.** A shard that comes back overloaded gets the held calls only with its first answer, or after 2 s.

**What was tried.** The library's case, on a fake clock.

## Over HTTP

The packages send a dead shard's transfers to every node in every round, and each node charged them in full. A payment, hold or read that finds its shard out now gets its charge back, and counts among the token's refusals, while those have room.
The test is `transfers_that_are_refused_for_a_dead_shard_leave_the_tokens_rate_to_others`. So in an outage a token of any rate may have 100,000 such transfers refused in a second.
Fewer retries in the packages were not built: by arithmetic, even one node a round would have used the whole rate in the script's case.
