# 416. A salvage ends a restored cluster that is still loading

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** No replica had been lost. It was run once, with no control. The fix of bug 385 may have ended it.

**Cause.** By reading: a loading shard counts as stopped.

**Fix.** It is open. No fix has been tried.

**Test.** `loading.py` in [scripts/salvage](scripts/salvage), as `python3 SCRIPT BINARY [--control]`. CI has no test of it yet.
