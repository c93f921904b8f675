# 834. A shard needs `trust` after a power cut with one old disk

**Found by** the outside check's run `round`, in [the last check](../verification/the-last-check.md). **It is open, and was seen once.**

**How it showed.** After `power_cut_with_old_disk`, with all five nodes up, one shard of eight said `needs_trust`. It served again after 22 s, when the run's next fault gave that command. No answer was wrong.

**Cause.** It was not traced. If the old folder was from before that replica was made, no election could be unanimous. The run splits and merges twice a second, so that is likely.

**Test.** None in CI.
