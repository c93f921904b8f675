# 578. The retry of a rejected capture got a 403

**Found by** a reading of the fix of [337](337-a-token-does-more-than-it-was-given.md), which caused it. No release has it.

**How it showed.** A narrow token's capture was rejected, since its hold was not open. Once a larger hold had that key, the retry was forbidden, and did not get its first outcome.

**Cause.** The hold's amount was judged before the key.

**Fix.** Only a new transfer is judged by it.

**Test.** `a_rejected_capture_keeps_its_outcome_once_a_large_hold_has_that_key`, which fails without the fix.

**Cost.** One look-up in memory for each capture by a narrow token.
