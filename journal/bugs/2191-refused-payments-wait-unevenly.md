# 2191. In a long overload, some payments wait far longer than most

**Found by** the runs for [bug 2047](2047-the-rate-falls-in-a-long-overload.md). **Open.** The test is `by_hand_known_bug_2191_*`, which CI skips, since it needs idle cores.

**How it shows.** Callers that never give up offered twice the capacity for 50 s. Of the payments that began in its first seconds, half took under 5 s, and the slowest 95 s, until the backlog had drained. All were answered.

**Cause.** A refused batch keeps no place. Each attempt has the same chance as a new payment, so waits have a geometric tail.

**Why it was not mended.** A node could prefer batches with old keys. But the drill's callers mix retries with new payments, so it would have to parse every batch that it refuses, which is what fed 2047.
The fix belongs in the caller: a window of calls under way, which admits the oldest first.
