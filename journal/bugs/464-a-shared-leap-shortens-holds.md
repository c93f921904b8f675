# 464. A leap that the store's clock shares shortens holds

**Found by** a reading of the promises after [the store's clock](../decisions/the-stores-clock.md) became a witness. `158f405f` does not have it.

**How it shows.** Both clocks of every node leap forward, and so does the store's. Or a minority restarts alone, with clocks as wrong as the store's. Holds then expire early by that much.

**Cause.** Each looks just like a real pause or outage. The fix of bug 55 counts those, so that right clocks cause no wait. `158f405f` chose the other way, and held the money for as long again.

**Fix.** Now [a gap counts only if it was a stop](../decisions/gaps-and-uptime.md), and only as far as the uptime shows it. A minority that has rebooted counts no outage. The first case needs no upgrade. In format 4 the second treats every restart as a reboot.

**Cost.** Part of [bug 55](55-holds-wait-for-most-nodes.md) is back.

**Tests.** `a_leap_of_every_clock_shortens_no_hold_*`, the two tests `stops::a_hold_is_whole_*`, and the four that call `leap_all` failed without it. The first of `stops` leaps the uptimes too. On real processes, the scene `holds_through_leaps_of_callers_too` leaps every clock there is.

**That fix was not enough.** Independent testing of it let the shared leap fall inside a SIGSTOP of all nodes, uptimes included (`scripts/lease/shared_leap.py stopped`). A hold of 40 s lasted 10, which `158f405f` does not show.
A signal proves that there was a stop, and not how long it was. A search for the same mistake found two more ways, and the simulator showed both:

- All machines overstate a suspension, whose length Linux takes from a clock that may have been set.
- A minority restarts within 10 s of a leap. Its last record of the uptime was from before the leap, which so passed for the outage.

**The second fix.** [No gap within a run counts](../decisions/gaps-and-uptime.md#a-signal-does-not-measure-a-stop), as in `158f405f`, and the handler of SIGCONT is gone. A node logs its uptime in the turn that finds a gap.

**Its cost.** Holds are late by every pause of all nodes, which is bug 55. Transfers wait for a look at the fence after such a pause of over 3 s, unless the last look had failed. Each gap costs one small write.

**Its tests.** Three new ones, `stops::a_hold_is_whole_though_*`, failed without it. So did `a_hold_is_whole_though_every_clock_jumps_ahead_for_good`, once `leap_all` moved the uptimes.

A leap of every clock and uptime while all nodes are *down* is [bug 446](446-the-store-shares-an-error.md).
