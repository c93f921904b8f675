# 412. A restore from a copy of the archive revives a revoked token

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** The token paid, though the restore had reached the original, which has its revocation. It was run once, with no control.

**Cause.** By reading: a restore reads no revocations at the fence's place.

**Fix.** It is open. No fix has been tried.

**Test.** `copy_revives.py` in [scripts/salvage](scripts/salvage), as `python3 SCRIPT BINARY [--control]`. CI has no test of it yet.
