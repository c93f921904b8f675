# 587. A breaker stays open after a long pause

**Found by** the simulator's invariant of breakers, in `service_is_normal_ten_seconds_after_a_long_pause`.

**How it shows.** After a shard's majority was paused for 20 s under 10,000 clients, one of them still takes it for down 2 s after it has begun to answer others. Service is normal within the promised 10 s.

**Cause.** It has not been traced. The rush of waiting calls may leave that client's trial unanswered.

**It is open.** `known_bug_587_*` shows it. The first test plays the same story without that invariant, so that it still judges its 10 s.
