# 305. A new fence forgot a salvage

**Found by** independent testing of the commands' order of steps.

**How it showed.** After `--old-place-gone`, lost nodes confirmed a payment beyond the salvage's window.

**Cause.** Each caller had to copy its link to the archive, and the halt did not.

**Fix.** Every link gets there by `Archive::keep_link`, and nodes repeat that. A salvage's report also halts a fence that is made anew.

**Test.** `a_fence_that_is_made_anew_remembers_a_salvage`. The first case no longer shows on real processes. The test has not been run without the fix.

**Cost.** A command fails until the archive has its link.
