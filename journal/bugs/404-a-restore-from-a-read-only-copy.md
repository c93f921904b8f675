# 404. A restore from a read-only copy ended the live cluster, and then failed

**Found by** a search for other cases of [381](381-commands-act-before-they-check.md).

**How it showed.** The restore closed the fence at the original, and could not write `fence` in the copy.

**Cause.** Its first write there came after the irreversible step.

**Fix.** It tries a write there first.

**Test.** `a_restore_that_cannot_write_in_its_source_leaves_the_fence_open`.

**Cost.** One write and one deletion.
