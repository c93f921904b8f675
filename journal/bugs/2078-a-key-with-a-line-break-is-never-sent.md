# 2078. Python never sent a key with a line break

**Found by** independent testing of the callers, on `0765af22`, [with several of its kind](2071-callers-that-wait.md). **Fixed.**

**How it showed.** Python never sent a lone key that ended in a line break.

**Cause.** The refusal of the header passed for a node's failure.

**Fix.** Every package trims a key, and refuses at once what is not printable ASCII.

**Test.** `a_lone_key_is_trimmed_or_refused_at_once`.
