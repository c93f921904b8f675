# 1360. About one failover in a hundred is late over round trips of 100 ms

**Found by** a long test of the simulator, which passed at `8e248d09` and failed after crews and the shipped log. Seed 81 took 1.013 s, where promise 8 allows one. No real network was tried.

**The guess was wrong** that a failover had gained a round trip or a wait. The old build is late too, and the test's hundred seeds had been lucky.

| build | seeds | median | mean | a second or more | longest |
| --- | --- | --- | --- | --- | --- |
| `8e248d09` | 0 to 399 | 862 ms | 885 ms | 3 | 1.017 s |
| `8e248d09` | 0 to 1,499 | | | 12 | 1.023 s |
| with crews and the shipped log | 0 to 399 | 873 ms | 894 ms | 7 | 1.331 s |
| the same, with no log shipped | 0 to 399 | | | 3 | under 1.04 s |

Each has two peaks, near 840 and 960 ms. The means differ by about twice their standard error, so a cost of 10 ms is neither shown nor ruled out.

**Seed 81**, in ms after the crash:

| | |
| --- | --- |
| 668 | The winner's first entry commits. |
| 673 on | The caller's waiting reads arrive, just too late to be held and proposed together. Each gets an entry and a packet of its own. |
| 726 to 748 | Those packets arrive out of order, since the simulator delays each by up to 12 ms more. The follower keeps one entry and refuses the rest. |
| 903 | The follower acknowledges the entries that were sent again, over a round trip later than it could have. |
| about 950 | A mark covers them. |
| 1,004 on | The caller has its answers. |

The crew is recorded at 1,549 ms, and plays no part. One TCP connection does not reorder, but the fault model allows it.

Seed 398, which took 1.331 s, has another cause. Both followers campaigned and split the vote, in spite of [the rule for ties](37-other-limits-of-time.md). The old build had no failover that long in 1,500, and why the rule failed has not been traced.

**Fix.** A follower keeps up to 32 KiB of appends that come early, and takes each in again once its gap is filled (`consensus/early.rs`). It still refuses them first, so the leader sees nothing new.
The first hundred seeds had turned up a late one again, seed 60 at 1.005 s. With the fix, none of seeds 0 to 2,999 is late: the median is 865 ms and the longest 963. The split vote of seed 398 did not recur in those, and is still not explained.

**Tried, and not kept.** The winner skipped its wait of 12 ms for the vote of a leader that had long been silent. That left one late failover in 1,000, and did not touch the cause.

**Cost.** Those bytes for each replica, and one more acknowledgement for each such append. No real network was tried, and nothing was timed on real processes.

**Test.** `so_it_is_in_900_more_failovers`, which was expected to fail until this fix.
