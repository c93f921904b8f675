# 716. A zone's loss at the peak can halve the rate of a saturated machine

**Found by** `zone-out --tls --http` at full size, with 12 nodes and their callers on 32 cores. **It is open, and not traced.**

**How it showed.** In the one run of `bbcd2452`, the rate fell from 150,000 to about 80,000 a second for the 30 s after a zone lost power. 5.1 million writes waited for over 2 s, and the longest for 42 s. No answer was wrong.
One run of `8671ccd4` on that machine had 57 late writes. [Three of `6ba830b7`](../measurements/what-the-fixes-cost.md#a-zones-loss-with-log-marks), on another, had 158, 7,827 and 1.6 million, in the order of their host's load.

**Likely cause.** While a zone is away, each commit waits for a [log mark](../decisions/log-marks.md), on a machine with no time to spare. The second requests of bug 616, and the drill's retries since bug 352, may add to that.

**Why the fix of bug 17 stays.** It ends a double spend.

**Left to try.** Time the log marks during the outage, and run without each of those two changes.

**Test.** `by_hand_known_bug_352_*` plays the drill. CI skips it.
