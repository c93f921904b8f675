# 2010. A lost closing passes the pause, and sweeps another amount

**Found by** independent testing of the operator's tools, on `0765af22`. It breaks promise 35.

**How it showed.** A closing that had swept 300 was lost, and came again while its leader lacked the list. It swept 500, for good.

**Cause.** A closing passed a pause if its key was dated after the pause's start. That start precedes lost requests if the backup is from an earlier pause, or the old cluster serves on its lease.

**Fix.** A pause holds back every unlisted closing. No date decides that any more. Dating the pause anew at each load would have left the lease's case to a clock.

**Tests.** `a_lost_closing_sweeps_what_it_first_did_and_waits_until_it_is_listed`, which had asserted the cause.

**Cost.** An account cannot be closed during a pause. It can still be frozen.
