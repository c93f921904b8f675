# 1850. Restarts set back a time that no node's clock shows

**Found by** the scene `holds_through_leaps` on starved cores, on `da12cf7d`. **Fixed,** in two steps: the lag no longer lasts or adds up, and [no hold is captured late meanwhile](#the-rest). The scene held on quieter cores.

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
To tell `expires_at` from the latest possible time, and close by the count as now, would keep both halves. A hold could then close up to that span before its told date. The argument stands for doubt that grows after the opening. It was not built either: the ledger keeps one date for both purposes, so it needs a new format, and it leaves every date lagging.

**Fix.** While the counts date entries, a node keeps a bound on what they may have lost, and regains it from the store's clock (`time/regain.rs`). A bucket tells whole seconds, so each look is aimed at the moment when the
second would turn if half of the bound had been lost. That halves the bound about once a second, down to two round trips to the store.

The bound grows by a whole gap of up to 3 s, by 250 ms for a longer one, by 50 ms at a restart, and by a thousandth of the time that passes. A first version allowed 250 ms for any gap, which by reading left most of a short pause unregained.

**Cost.** A store that is ahead by under a second looks just like lost time. So it can make a hold overdue early, by no more than that bound. Until the bound has shrunk, such nodes look at the fence a little more often, and all at the same moments.

**What is left.** For the few seconds that the halving takes, dates lag by what the last gap hid. That is up to 60 ms for a leap of idle nodes, and up to a second for a pause.
A capture in that span may be in time or late, and the nodes see the same. It could wait for the looks, but the ledger would then judge it by its entry's later date. Judging it by its arrival needs a new command, and has not been tried.

**Tests.** `a_hold_is_captured_until_its_date_and_no_longer_while_every_clock_is_wrong` and `so_is_it_if_those_nodes_have_all_been_paused` fail without the fix, and so they do if looks are not aimed.
`a_store_that_is_ahead_takes_no_more_*` checks the bound, and `known_bug_1850_*` shows what is left. The scene held on full cores, in 841 checks of overdue holds. Its store is a folder, so aimed looks have run only in the simulator.

**The tie after the first leap** is meant. A leap of every node's clocks looks just like a pause in which the store's stood still (`may_be_right` in `time/estimate.rs`).

**Case 5 of the fault model** does not go with this. Frozen clocks leave no gap, so nothing tells a node to look. Each capture would have to wait for the store, and could not wait for one that hangs.

**The first argument that no fix is left.** Take `known_bug_1850_*`: a capture comes just after a pause of 700 ms, 100 ms after the date. Had the clocks leapt by 700 ms instead, it would be 600 ms early, and must be paid. Until the store's second turns, the nodes see the same.
They could hold the capture for the looks, which takes seconds, and only then judge it by its arrival. But its entry would be dated after `expires_at`, so promise 25's "from its `expires_at` it is not captured" would fail in the feed, in the history that keeps it today.
To date the entry earlier would break the feed's `complete_until`. This was reasoned, and not built.

**A second reading refuted that argument.** While its dates are in doubt, a shard could hold its entries and its `complete_until`, and then date the capture by its arrival. That fix is left to try.

## The rest

**Fix.** A call that needs a hold waits while the date, plus all that the count may have lost, is past `expires_at`. It already did so for the doubt that slow answers leave.

Both arguments above took "a hold lasts as long as asked" to mean that a capture which is sent in time is paid. But any fault may delay a call, and one that an election or a tie delays past the date is refused too.
The promise is that no answer shows the hold closed before its end, and that none is captured after it. A wait keeps both: the hold is still closed by its count, and the capture is judged once the doubt is gone.

To hold all entries, and date the capture by its arrival, would also pay the capture that came just in time. It was not built. It stops the whole shard for seconds, for the sake of one call.

**Tests.** `no_hold_is_captured_after_its_date_just_after_a_pause_*` was the known bug's, and is unchanged. `a_capture_that_waits_for_that_is_paid_*` shows that the wait ends.

**Cost.** While every node's clock is wrong, such calls wait in a hold's last moments: for as long as the last gap at first, and after some seconds for two round trips to the store. One that came in time may then be too late.
A store that is ahead as well has the same effect, and is now listed with that limit.
