# 88. A shortened `--backup-every` took no effect for a quarter of the old interval

**Found by** a tester of the operator's tools.

**How it showed.** The interval was changed from 24 hours to 2 seconds, and no backup was taken. The next would have come six hours after the last.

**Cause.** When the schedule began a backup, it worked out the time of its next attempt from the interval of that moment.

**Fix.** It keeps the time of its last attempt, and compares that with the present interval.

**Test.** `a_shortened_interval_takes_effect_at_once` in `crates/sim/tests/backups.rs`, which fails without the fix.

**Cost.** None.

**What was tried to break it.** The first case was run again. With an interval that does not change, the attempts come when they did.

On real processes the interval was then changed to 24 h, 2 s, 1 h and 1 s in turn, and the backups followed each within 6 s.
