# 1788. One clock that was ahead blinds the standby to a gap

**Found by** an attack on the fix of [bug 1780](1780-a-log-that-stops-passes-for-an-idle-one.md). No release had it.

**How it shows.** One node's clock was an hour ahead for a moment. The log later stopped, and `promote --yes` lost 381 payments without `--despite-gap`. Nodes that could read and write nowhere also left `standby status` passing.

**Cause.** Signs were dated by each node's own clock, and the standby kept the latest time that any had vouched for. Their absence meant nothing to it.

**The clock's part is fixed.** Signs are dated by the fence's store, and each replaces the last. `standby status` fails after 15 s without one.

**Open, and it loses data.** A promotion still cannot tell nodes that write nowhere from a region that is lost, so it only warns. On `5520e3cb` it lost 367 payments of 367. A fence with no second place has no signs at all.
The time that it names is true, so promise 42 holds, but the loss has no bound. A design can cover it: let a lease need a sign that was written, and not just a read. Nodes that write nowhere would then stop with their leases. That was not tried.

**Test.** `a_log_that_just_ends_while_the_primary_serves_is_a_gap_and_an_idle_one_is_none`, and `known_bug_1788_*` for what is open.
