# 941. A restore from a bucket's replica advised skipping the history check

**Found by** restoring a once-restored ledger with `7e23de0a`. The replica's `ancestors` still named the lost region.

**Cause.** An ancestor that could not be reached was reported as any failure of the check.

**Fix.** A restore opens each ancestor first, and names the object and the line to edit.

**Test.** `a_restore_that_cannot_read_an_ancestor_says_to_edit_its_line`.
