# 1784. A standby whose clock is ahead fails every switch-over

**Found by** an attack on real processes. No release had it.

**How it shows.** With 20 s, payments paused for as long, and the command blamed the primary.

**Cause.** Besides its number, the last cut had to be dated after the standby's own clock. That guards against following a replica that lags.

**Fixed.** It goes by the clock of the fence's store, against which the primary's nodes check theirs. A store whose clock is far ahead stops new transfers anyway.

**Test.** `a_standby_whose_clock_is_ahead_is_switched_to`, with the planted bug `a-standby-goes-by-its-own-clock`.
