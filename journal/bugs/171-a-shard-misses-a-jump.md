# 171. A shard that was away while every clock jumped closed its holds early

**How it showed.** All seven simulated clocks stepped 12 s ahead while a shard's three nodes were down, or cut off, for 20 s. Its hold closed 12 s early.

**The cause.** The kept time followed a jump after a timeout, on the assumption that every leader had given its holds timers by then. The shard returned to nodes that vouched for the new time.

**The fix.** Nodes log the sum of the jumps that they have followed, and the time of the last, and send both with each answer about the time. A jump that is under way is logged too, since a restart of all follows it at once.
A hold whose key is no later than that gets a timer when it seems due. Holding back each node until its own replicas had timers was dropped on paper: it does nothing for a shard that is down.

**What it cost.** Such a hold is late by the earlier jumps too, up to its lifetime and the age of its key.

**The tests** are `a_hold_is_whole_though_every_clock_jumped_while_its_shard_was_cut_off` and `..._was_down`.
