# 263. A hold is captured late after every clock has gone back and forward again

**Found by** `sim trace --faults upgrade 800000496`, on `56b13ebd` and `11976652`.

**How it showed.** Every clock stepped ahead, a hold of 2 s was opened, and the clocks stepped back and ahead again. Its capture was paid 0.25 s after its `expires_at` and its lifetime, against promise 25.
In a script a hold of 15 s was captured 50 s late. No money was lost or doubled.

**Cause.** After a step forward, the capture of an older hold goes by the kept time for up to ten minutes, so that a bad time server stops none. That took every older hold to be dated by the kept time.
This one was dated ahead of it. When the first step was undone, its timer was replaced by a deadline at that distant date, and its lifetime was forgotten.
A step back that lasts until the kept time follows it leaves every open hold dated ahead in the same way.

**Fix.**

- A hold keeps its timer if that would run out over a second before its date. Its capture then goes by the clocks, at any leader.
- Once most clocks have gone back, every capture is judged by the clocks. Nodes log that with their jumps, and pass it on.

**Cost.** When a time server goes wrong for the second time, captures of holds that seem overdue get "try again" until it is mended. A hold that was dated ahead has its age logged until it is closed.

**What lost.** In `60643ae6` the second rule was only in memory, so a restart forgot it. Never going by the kept time would be simpler, but a first bad time server would then stop every capture.

**What it cannot cover.** No node sees a step back that is made while all are down, and is no longer than that outage. Format 3 neither logs a step back nor passes it on, so until the upgrade a restart forgets it.

**Tests.** `a_hold_from_a_step_that_is_undone_and_made_again_is_not_captured_late` and `a_hold_is_not_captured_late_once_clocks_that_were_long_behind_are_set_right`.

## The exception is gone

**Found by** an independent reading of the known limits, on real processes of `158f405f`. All nodes were down for 30 s, and started with their clocks where they had stopped. Once those were set right, a capture was paid 15 s late, in format 4.

**Cause.** No rule can tell a step that mends the clocks from one that breaks them. Besides, a capture was judged when it was queued, and dated when it was proposed.

**Fix.** What lost above has won: no capture goes by the kept time. `Proposals` also refuses one whose entry's records would be dated at or after `expires_at`. `Jumps::has_gone_back` is no longer set or read.

**Cost.** While a bad time server has most clocks ahead, captures of holds that seem overdue get "try again".
A check where the entry is applied would need a new command. Without it, a merge that is applied just before a capture can still give it the other half's date, if that half's clock was ahead.

**Tests.** `a_hold_is_not_captured_late_after_an_outage_that_the_clocks_missed` and `a_queued_capture_is_not_proposed_in_an_entry_from_its_holds_date_on` fail without the fix.
A simulated story for the second passed without it, and was dropped. The seeds now judge each capture by its entry's date.
