# 174. A hold that keeps its timer is late, though every clock is right (open)

**How it shows.** The outside check saw a hold of 12 s still open 12.6 s after its date, after a power cut, and another 3.3 s late among frequent handoffs. Such a hold decides nothing, but its payer is told to try again.

**The cause.** A hold keeps its timer if its leader changes before a check confirms its date, or if all nodes were paused. A timer loses every outage, and at each new leader the age that was not logged.
The fix of [170](170-a-frozen-minority-shortens-holds.md) made this likelier, since every hold begins with a timer.

**What can be fixed.** The loss before the first check cannot be, without a poll. Later ones can: once the time is confirmed, a timer could store the date by which it ends. That must be apart from `expires_at`, or
[an overdue hold is captured](172-an-overdue-hold-is-still-captured.md). It needs new variants in the log and in copies of a shard, and has not been built.

**The test** is `known_bug_174_a_hold_that_has_kept_its_timer_is_on_time_after_a_later_outage`.
