# 415. `prune` deletes the only sound backup

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** It kept one whose history was damaged. It was run once, with no control.

**Cause.** By reading: it checks only a backup's parts.

**Fix.** It is open. No fix has been tried.

**Test.** `prune_history.py` in [scripts/salvage](scripts/salvage), as `python3 SCRIPT BINARY [--control]`. CI has no test of it yet.
