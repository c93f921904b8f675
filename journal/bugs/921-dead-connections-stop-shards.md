# 921. A dead front end of the store stopped shards for 5 to 6 s

**Found by** an outside stress test of `7e23de0a`: a zone was lost, and a third of the nodes' connections to the store fell silent with it.

**Cause.** [Bug 616's](616-one-hung-request-stalls-a-shard.md) second request came from the same pool of connections. If both met a dead one, the mark waited out 5 s. A leader gives way only after a failure, and silence was none until then.

**Fix.** Hedging has moved from log marks to the HTTP client, so it covers the fence, checks and reads too. A small request that replaces nothing is sent again after 0.3 s, or four times the usual latency, up to three times.
Each time the whole pool is replaced, so one late answer clears every dead connection. A log mark's request to a bucket fails after 1.5 s in place of 5, unless the store is known to be that slow.

| what lost, on paper | why |
| --- | --- |
| Hedging through a client with no pool. | Each dead connection would cost one request 0.3 s, and a failover makes up to eight in turn. |
| TCP keepalives or a user timeout. | They see nothing of a front end whose kernel still answers. |
| Hedging every write. | The attempt that loses may land later, and undo a newer replacement. A large one would halve a narrow link. |

**Measured,** with the script that found it, on busy cores: in the first eight losses of a zone the longest wait was 0.40 to 0.68 s. Before, half of them took over 5 s.

**Cost.** A request that is merely late costs its client new connections. A folder's requests are no longer hedged.

**Tests.** `a_log_mark_waits_for_no_connection_that_has_fallen_silent`, and `a_log_mark_fails_well_before_other_requests_at_a_bucket_that_has_fallen_silent`. The first failed when the pool was kept, and the second with the usual timeout.

**What remains.** A large upload on a dead connection still waits for its 30 s, and so does an object whose body stops half way for its 5. No payment with a fresh key waits for either.
