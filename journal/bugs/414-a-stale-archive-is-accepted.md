# 414. Nodes accept a stale copy of the archive

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** Status found nothing, and a backup was confirmed that fails `check`. It was run once, with no control.

**Cause.** By reading: nothing notices an archive that is behind its shards.

**Fix.** It is open. No fix has been tried.

**Test.** `moved.py` in [scripts/salvage](scripts/salvage), as `python3 SCRIPT BINARY [--control]`. CI has no test of it yet.
