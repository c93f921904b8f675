# 368. Retries for a dead shard used up the token's rate

**Found by** independent testing of the Rust library and of the packages, on real processes.

**How it showed.** While one shard had no majority, a client's payments in a healthy one took over 1 s: up to 5% of them in Rust, and a quarter in Python.

**Cause.** The library took any refusal but `NoOwner` for a sign of life. `TooFast` says nothing of the shard, so it reset the circuit breaker, and every held call was sent again.

**Fix.** `TooFast`, `Overloaded` and `Crowded` end no outage.

**Test.** `a_refusal_for_the_tokens_rate_ends_no_outage`.

**Cost.** A shard that comes back overloaded gets the held calls only with its first answer, or after 2 s.

**What was tried.** The library's case, on a fake clock.
