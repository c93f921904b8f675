# 464. A leap that the store's clock shares shortens holds

**Found by** a reading of the promises after [the store's clock](../decisions/the-stores-clock.md) became a witness. `158f405f` does not have it.

**How it shows.** Both clocks of every node leap forward, and so does the store's. Or a minority restarts alone, with clocks as wrong as the store's. Holds then expire early by that much.

**Cause.** Each looks just like a real pause or outage. The fix of bug 55 counts those, so that right clocks cause no wait. `158f405f` chose the other way, and held the money for as long again.

**Fix.** Now [a gap counts only if it was a stop](../decisions/gaps-and-uptime.md), and only as far as the uptime shows it. A minority that has rebooted counts no outage. The first case needs no upgrade. In format 4 the second treats every restart as a reboot.

**Cost.** Part of [bug 55](55-holds-wait-for-most-nodes.md) is back.

**Tests.** `a_leap_of_every_clock_shortens_no_hold_*`, the two tests `stops::a_hold_is_whole_*`, and the four that call `leap_all` failed without it. The first of `stops` leaps the uptimes too. On real processes, the scene `holds_through_leaps_of_callers_too` leaps every clock there is.

**What is left.** Independent testing of this fix let the shared leap fall inside a pause of all nodes, uptimes included. A hold of 40 s lasted 10, which `158f405f` does not show. `leap_all` moves no uptime, so only `scripts/lease` shows it.
