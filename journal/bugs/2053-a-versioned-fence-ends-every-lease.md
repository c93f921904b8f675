# 2053. A versioned fence ends every lease, at stores that cap versions

**Open.** Found by independent testing of ordinary use, on `0765af22`. It breaks promise 42.

**How it showed.** With MinIO's limit at 40 versions, all payments stopped after 98 s. Some stores' limit is 10,000, which six nodes reach in 2.3 hours.

**Cause.** With a second place, each node overwrites `leases/shipping` every 5 s, and gets no lease unless that works. A standby overwrites its report each second.

**Not fixed, for lack of time.** Names from a clock would let one wrong clock hide every later sign. A note with versions could say which name is current, from format 7 on. Until then, turn versioning off in those buckets.

**Test.** `known_bug_2053_*`.
