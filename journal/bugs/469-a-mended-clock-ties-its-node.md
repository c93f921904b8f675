# 469. A mended clock ties its node

**Found by** independent testing of the store's clock (`scripts/store-clock/bucket.py blip 3`). No release has it.

**How it showed.** The store's clock had drifted 3 s ahead. The leader's was a minute ahead for 5 s. Once it was set right, payments stopped for good.

**Cause.** The wrong clock lowered the store's known lead to zero, so the old 3 s then looked like a jump.

**Fix.** Only a time that a check has confirmed lowers that lead.

**Cost.** A lead can stay too high until the first look after such a check, and hide a freeze of every node that is no longer.

**Test.** `weak_witness::a_mended_clock_*` failed before the fix.
