# 2180. A salvage ignores the shipped log

**Found by** a reading of the known issues, where it was a part of K1.

**How it showed.** A salvage lost the confirmed payments that its survivors and the files of history lacked, though the shipped log had them.

**Cause.** The salvage is older than the log.

**Fix.** It replays the trail of each group whose survivors may be behind that, and takes the result as one more remnant. A replica whose log lacks a shipped entry is no majority's, and its tail is not used. If some keys are then in no remnant, it replays the other trails too: seed 34 of `unarchived-salvage` lost a split's new group before that had a trail, and only its giver's had the payments. A damaged log is used as far as it goes. What was not yet shipped is still lost, within the window.

**Tests.** `a_salvage_keeps_the_payments_that_only_the_shipped_log_has`. Half of the seeds of salvages have the log, and demand every outcome that it holds.

**Cost.** The halt lasts longer by a replay of the lost shards' trails, which is up to 20,000 waybills. Their states are in memory twice.
