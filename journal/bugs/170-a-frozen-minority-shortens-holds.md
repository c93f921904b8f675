# 170. A minority that was frozen with its clocks shortened holds

**How it showed.** Five simulated nodes of twelve were frozen for 8 s and cut off. A hold of 60 s that they opened lasted 52.

**The causes.** A narrow check asked the nodes that had been heard last, which were the frozen ones, and four of seven confirmed the time.
And a hold whose key matched its leader's clock got no timer until the next check, so it was short if its leader was gone before that.

**The fix.** A narrow panel is chosen from the majority of the last wide check, and all of it must answer and match. Every hold is opened with a timer, which a later check ends. That removed `openings.rs`.

**What it cost.** A hold that is opened in the last second (0.2 s among up to seven nodes) before a failover, a handoff or a power cut keeps its timer, and is late by outages. Without a poll nothing tells that from a freeze before the opening, followed by a restart.
A timer counts against a node's memory only once an age has been logged for it. Until then it takes about 64 bytes, by calculation, that are not counted.

**The tests** are `a_hold_is_whole_though_a_large_minority_was_frozen_and_cut_off_with_its_shard` and `a_hold_is_whole_though_its_frozen_leader_is_gone_before_any_check_of_its_date`.
