# 820. A step after a rolling reboot passed for the outage

**Found by** independent testing of holds and dates, on real processes (`scripts/lease/store_first.py`). `158f405f` does not have it.

**How it showed.** The store's clock stepped an hour ahead. The machines rebooted one at a time, and then their clocks were stepped too, while all nodes ran. The money of a hold of 600 s was spent after 52. In format 4, restarts were enough.

**Cause.** A node that the store contradicts is tied, and inherits no kept time. So after the reboots none kept time, and no uptime bounded any outage. Each took the first time on which most clocks and the store's agreed for the end of its outage, however late that came.

**Fix.** The first majority of wall clocks that a run hears bounds its outage, whatever the store shows. The rest is a step, and holds get timers. The bound is kept apart from the gaps, since those count as evidence in a tie.

**Test.** `a_hold_is_whole_though_the_machines_boot_in_turn_*` failed without the fix.

**Cost.** If most machines boot with clocks that are slow but not behind their logs, holds are late by the step that mends them. `158f405f` too goes by the first majority.

**What was tried against it.** The tester's script showed it in none of four runs with reboots, and in neither of two in format 4. A run in format 4 without the fix showed it beside them.
We did not make a contradicted node tell its kept time, as the tester proposed. A tied node would not inherit it, and one that has not yet read the store would follow frozen clocks.

**What is left, by reading.** A node that first hears a majority after the step has no such bound, nor has one with an empty log. It learns the kept time from the others once their checks have ended. If none of them kept time and its own check ends first, it can still take the step for an outage. That was not tried.
