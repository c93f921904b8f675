# 1788. One clock that was ahead blinds the standby to a gap

**Found by** an attack on the fix of [bug 1780](1780-a-log-that-stops-passes-for-an-idle-one.md). No release had it.

**How it shows.** One node's clock was an hour ahead for a moment. The log later stopped, and `promote --yes` lost 381 payments without `--despite-gap`. Nodes that could read and write nowhere also left `standby status` passing.

**Cause.** Signs were dated by each node's own clock, and the standby kept the latest time that any had vouched for. Their absence meant nothing to it.

**Fixed.** Signs are dated by the fence's store, and each replaces the last. `standby status` fails after 15 s without one. A promotion still cannot tell nodes that write nowhere from a region that is lost, so it only warns of that.

**Test.** `a_log_that_just_ends_while_the_primary_serves_is_a_gap_and_an_idle_one_is_none`.
