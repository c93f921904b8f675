# 1788. One clock that was ahead blinds the standby to a gap

**Found by** an attack on the fix of [bug 1780](1780-a-log-that-stops-passes-for-an-idle-one.md). No release had it.

**How it shows.** One node's clock was an hour ahead for a moment. The log later stopped, and `promote --yes` lost 381 payments without `--despite-gap`. Nodes that could read and write nowhere also left `standby status` passing.

**Cause.** Signs were dated by each node's own clock, and the standby kept the latest time that any had vouched for. Their absence meant nothing to it.

**The clock's part is fixed.** Signs are dated by the fence's store, and each replaces the last. `standby status` fails after 15 s without one.

**The rest lost data.** A promotion could not tell nodes that write nowhere from a region that is lost, so it only warned. On `5520e3cb` it lost 367 payments of 367. A fence with no second place had no signs at all.

| cure | verdict |
| --- | --- |
| Silence needs `--despite-gap` | Every lost region would need it, so scripts would always give it. |
| Every fence gets signs, and its leases need them | A cluster with no standby would stop when its bucket turns read-only, where it now serves on. |
| Each look waits for its own write | Small clusters look for each hold, so holds would wait for a write. |
| **A fence with a second place gives a lease only within 10 s of a sign that either place has taken** | No look waits in a healthy cluster with a short lease. Nodes that write nowhere are then just like nodes that are cut off. |
| **With no sign, or a long lease, a promotion needs `--despite-gap`** | Nothing bounds the loss then, and `standby status` has always failed for both. The long lease was a third hole, found while fixing these. |

**Fixed** by the last two. Signs now go to both places, so that one which is read-only ends no lease, and one which is lost takes no sign with it. That costs a second write every 5 s for each node that looks.
A primary that nobody sees can still serve for 10 s and its lease after its last sign. The command says that what is confirmed until the leases end is lost.

**Tests.** `a_log_that_just_ends_while_the_primary_serves_is_a_gap_and_an_idle_one_is_none`, `nodes_that_can_write_at_neither_place_stop_*` and both `a_promotion_needs_despite_gap_if_*`.
The expected failure had put old signs back, which is a store that undoes writes. The first of the new tests refuses the writes themselves.

**The lease's payments are now kept where that is possible.** If the primary's archive answers and there is no gap, a promotion suspends the primary first, as a switch-over does, and takes its last cut. With no such cut it goes on, 3 s after the lease, or 15 s if the log had still grown. Closing first and copying afterwards would not do, since a node that sees the fence closed ships no more. The cost is that the backup and the loading no longer overlap the wait: about 10 s for 40 million accounts, by the earlier figures, and not measured. A primary that reaches no bucket still loses its lease's payments. The test is `a_promotion_keeps_what_the_primary_confirms_*`.
