# 174. A hold that keeps its timer is late, though every clock is right

**How it shows.** The outside check saw a hold of 12 s still open 12.6 s after its date, after a power cut, and another 3.3 s late among frequent handoffs. Such a hold decides nothing, but its payer is told to try again.

**The cause.** A hold keeps its timer if its leader changes before a check confirms its date, or if all nodes were paused. A timer loses every outage, and at each new leader the age that was not logged.
The fix of [170](170-a-frozen-minority-shortens-holds.md) made this likelier, since every hold begins with a timer.

**The fix.** Once the time is confirmed, any leader logs `Timing::Due`, the date at which the timer would run out. The hold stores that as a delay beside `expires_at`, so [an overdue hold is not captured](172-an-overdue-hold-is-still-captured.md),
not even for the 50 ms by which `Timing::Dated` may move the date. A giver with timers checks the clocks ten times a second, so that little age is lost in the handoff.

**What is left.** The loss before the first check: without a poll, a power cut just after an opening looks like a freeze just before it. A timer that has lost far more than it has left gets no deadline, because after a restart with every clock a year ahead that would keep the hold for a year.
Format 3 is as before.

**The tests** are `a_hold_that_has_kept_its_timer_is_on_time_after_a_later_outage`, and those in `crates/sim/tests/suite/hold_clocks/deadlines.rs`.
