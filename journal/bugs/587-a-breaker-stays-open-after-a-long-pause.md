# 587. A breaker stays open after a long pause

**Found by** the simulator's invariant of breakers, in `service_is_normal_ten_seconds_after_a_long_pause`.

**How it shows.** After a shard's majority was paused for 20 s under 10,000 clients, one of them still takes it for down 2 s after it has begun to answer others. Service is normal within the promised 10 s.

**Causes.** A node that had called the shard lost was left to rest for 9 s even after it had told of the shard's return, though it could be the only one with no backlog.
With that mended, another caller showed a second cause. It had just been told that the leader was 2 s behind, and still counted that leader's silence as failures, which opened its breaker again.

**Fix.** `StillLeads` ends its sender's rest, and silence is no failure for as long as the queue that it reports.

**Cost.** If a leader dies just after such a report, its caller's breaker opens up to 2 s later. Inquiries go on meanwhile.

**Test.** `service_is_normal_ten_seconds_after_a_long_pause` is judged by the invariant again. It failed that without either part. The simulator's switch for leaving breakers unjudged is gone.
