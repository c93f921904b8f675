# 560. A restart forgets a clock's setback, and hides a freeze

**Found by** independent testing of the fix of [bug 466](466-a-step-back-hides-a-freeze.md), on real processes (`scripts/core/560.py mended`).

**How it showed.** One clock was a minute ahead for a moment. Much later the other two machines were frozen, the cluster was replaced, and that node's process restarted. The old cluster then paid what its replacement had spent.

**Cause.** Peers read one stopwatch, the wall clock plus its setback. The setback was kept only in memory, so the restart looked like a step back, which swallowed the freeze.

**Fix.** The wall clock and the uptime are two stopwatches, and either ends a lease. The second is read against the clocks of the node's first start in this boot, which the witness keeps.

**Cost.** A second look-up for each packet, and 44 bytes of the witness.

**Test.** `a_restart_long_after_a_step_of_the_clock_*` failed without it. It also tries a lasting step in each direction, and a further one during the freeze.
