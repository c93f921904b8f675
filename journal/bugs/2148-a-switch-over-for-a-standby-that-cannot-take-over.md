# 2148. `switch` suspends the primary for a standby that cannot take over

**Found by** independent testing of the operator's tools, on `0765af22`.

**How it showed.** The standby could not write at the new fence, and said so. `switch` stopped payments for 64 s all the same.

**Cause.** The command ignored the troubles in the report, and waited for a minute.

**Fix.** The report names the troubles that are obstacles, and `switch` is refused for any. It waits 20 s for one thing.

**Tests.** `an_old_folder_of_the_standby_joins_*` has the refusal.

**Cost.** None.
