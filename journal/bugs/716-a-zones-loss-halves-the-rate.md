# 716. A zone's loss at the peak can halve the rate of a saturated machine

**Found by** `zone-out --tls --http` at full size, with 12 nodes and their callers on 32 cores. **It is open.**

**How it showed.** In the one run of `bbcd2452`, the rate fell from 150,000 to about 80,000 a second for the 30 s after a zone lost power. 5.1 million writes waited for over 2 s, and the longest for 42 s. No answer was wrong.
One run of `8671ccd4` on that machine had 57 late writes. [Three of `6ba830b7`](../measurements/what-the-fixes-cost.md#a-zones-loss-with-log-marks), on another, had 158, 7,827 and 1.6 million, in the order of their host's load.

**Likely cause.** While a zone is away, each commit waits for a [log mark](../decisions/log-marks.md), on a machine with no time to spare. The second requests of bug 616, and the drill's retries since bug 352, may add to that.

**Why the fix of bug 17 stays.** It ends a double spend.

**What was tried.** That run's build had no link-time optimisation, and its generator took 30% more CPU. [Three runs of a true release build](../measurements/what-the-fixes-cost.md#a-zones-loss-with-log-marks) had 6 to 2,867 late writes, and a longest wait of 6.3 s.
At `--scale 0.05` on six shared cores, the archive's threads took 11 of about 38 CPU-seconds in each 10 s without a zone, or about 1 ms a mark. [Bug 803](803-log-marks-queue-for-threads.md) has since taken three syncs of five from each.
That did not end it. On the first machine, beside a little other work, a true release build of `f3ca11fc` had 4.6 million late writes, and a longest wait of 37 s.

**Test.** `by_hand_known_bug_352_*` plays the drill. CI skips it.
