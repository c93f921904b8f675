# 1952. No rewind after a second restore from the first cluster's archive

**Found by** independent testing on real processes, on `da12cf7d`, in 3 trials of 3. **Open,** with no test. Nothing is lost, and the feed gives no wrong event.

A is restored as B, and a consumer follows B. That backup was the wrong one, so an earlier backup of A is restored as C, which replaces B. The consumer gets 410 `cursor_lost` with no `rewind`, and must start again.

**Cause.** C knows the cuts of its ancestors, and B is none of them. The right rewind goes to the earlier of B's cut and C's, but nothing in C's logs has B's. To put it there needs a new format.
