# 1850. Restarts set back a time that no node's clock shows

**Found by** the scene `holds_through_leaps` on starved cores, on `da12cf7d`. **Open.** The scene held on quieter cores.

The clocks of all three nodes had leapt ahead, and the store's was right. The nodes then restarted in turn. After that, 281 of 733 calls that were sent 50 ms or more after a hold's `expires_at`
captured the hold, or were rejected because of it.

| after | the median entry was dated before its call by |
| --- | --- |
| the leaps | nothing |
| one restart | 20 ms |
| two | 50 ms |
| three | 90 ms |

So the ledger's dates lagged by more than the scene's 50 ms, and a hold is overdue by those dates. Promise 30 allows such dates 3 s, but promise 25 does not say by which clock `expires_at` counts.

**Cause,** as the simulator shows it. The first guess blamed the restarts, but most of the lag comes from the leaps. With a delay of 1 ms, dates lagged by 93 ms after two leaps and 144 after three, and by 147 after six more restarts.
With 10 ms, those six restarts added about 30 ms. A node cannot tell how much of a leap was real time, so its count loses the whole span since its last turn. With a right clock that is made good. With none, only the store's is left, which tells whole seconds.

**Why the sketched fix was not built.** It was to judge holds by the latest possible time. Say that n1, n2 and n3 know the time only to within 150 ms, and a capture comes within that span of `expires_at`.
If it came just before, "a hold lasts as long as asked" demands that it be paid. If it came just after, "it is not captured from `expires_at`" demands that it be refused. They see the same in both, so the sketch would only trade late captures for short holds.

**A second reading refuted that,** on paper, for the case that the test has. The argument takes the counted lifetime and the told `expires_at` for one instant, and they are two. The test's hold is opened after the last leap, so its count is exact, and only the told date is early.
To tell `expires_at` from the latest possible time, and close by the count as now, would keep both halves. A hold could then close up to that span before its told date. The argument stands for doubt that grows after the opening. **That fix is the next to try.**

**What is left to try.** The span need not grow with each leap. The edges of the store's seconds, over many looks, would bound it by a round trip to the store.

**Test.** `known_bug_1850_no_hold_is_captured_after_its_date_while_every_clock_is_wrong`.

**A lead.** In the same story, the first leap tied the clocks for the 12 s until the second, though the store's clock was right and answered. That was not traced.
