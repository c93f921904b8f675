# 2261. A damaged parcel left a time in the future, and the feed never caught up

**Found by** the simulator, at seed 1009 of `passing`. By reading, `0765af22` has it too. **Fixed.**

**How it showed.** A bit of a parcel was changed in its sender's memory. Afterwards a shard said that its latest event was a year ahead, so no consumer was ever told that it had caught up. No event was wrong or missing.

**Cause.** A bucket's latest time is derived, outside the digest, and only rose. By reading, the damaged link or record was replaced or forgotten before the seal, so the copy's digest was right.

**Fix.** That time is derived again whenever a link or the header changes.

**Cost.** One pass over the bucket's links at each such change. It was not timed.

**Test.** `pockets_and_fares_meet_faults_restores_and_salvages`, unchanged, which failed without the fix. It meets the case only by that seed's luck.
