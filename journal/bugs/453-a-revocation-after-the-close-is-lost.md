# 453. A revocation that the old cluster confirms just after a restore is lost

**Found by** independent testing of the fix of 412. It is open.

**How it shows.** The fence was in a third place, and a replacement was founded from a copy. The old cluster confirmed a revocation 8 s later, which reached its archive and its fence's place. The token paid in the replacement.

**Cause.** A restore assumes that the old cluster adds nothing once its fence is closed. But its nodes learn of that only at their next look, up to 30 s later, and the new nodes never read the old fence's place.

**A way, not built.** The new nodes read that place when their wait ends. To add it to what they read at their start is not enough, since they may start before the revocation.

**Test.** `known_bug_453_*`, and `late_revocation.py` in [scripts/fence](scripts/fence).
