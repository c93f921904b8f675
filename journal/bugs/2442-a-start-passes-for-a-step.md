# 2442. The time in which a node started passed for a step of its clock

**Found by** a trace of [bug 2330](2330-two-watchers-of-two-leaps.md) on real processes. **Fixed.**

**How it showed.** Most nodes' stopwatches had a jump of about 60 ms from their start. By reading, holds were late by that much after an outage of all nodes, and by longer on a machine that starts slowly.

**Cause.** The node first reads its clocks as it opens its folder, but its monotonic clock counts from when the event loop begins. So the time between looked like a step of the wall clock and the uptime. Only a gap in the monotonic clock was added to the outage.

**Fix.** In a node's first second, whatever the uptime bears out belongs to its outage. It costs nothing.

**Test.** `the_time_before_the_monotonic_clock_begins_belongs_to_the_outage`.
