# 172. An overdue hold could still be captured, with every clock right

[Bug 144](144-an-overdue-hold-decides-payments.md) had two more cases.

- After a restart without most nodes, the time that a node may have missed was `u64::MAX` milliseconds. A pause of 300 ms was added to that, and the sum wrapped to 300 ms. A hold that was 35 s overdue was captured.
- A hold that was freed of its timer got a date up to 250 ms after the one in its answer, because the count began only at the next pass over the timers. The outside check saw 7 of 731 calls decided by such holds.
  The count begins at the request's arrival, and a timer that has lost over 50 ms is kept. So the stored date can still be later by what the count has lost, which is under 10 ms in the test.

**The tests** are `an_overdue_hold_is_not_captured_after_a_restart_without_most_nodes_and_a_pause` and `a_hold_that_is_freed_of_its_timer_is_not_captured_just_after_its_date`.
