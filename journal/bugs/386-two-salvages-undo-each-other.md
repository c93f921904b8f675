# 386. Two salvages at once undo each other

**Found by** independent testing of the operator's tools.

**How it showed.** Two runs wrote 1 GiB in seconds with no result, where one wrote 52 MiB.

**Cause.** A halted node kept one copy of each replica, and began it again whenever it was asked under another backup's name.

**Fix.** It keeps one for each name. The same two runs both end in 4 s, with 104 MiB. The fence lets only one restore spend.

**What lost.** Having the second run join the first, by a name in the halt. A run after a lost disk has turned up needs a new name, and two runs would write one manifest.

**Cost.** The copies of a run that was interrupted are written to their ends.

**The test** is `a_second_run_of_a_salvage_leaves_the_first_ones_copy_alone`.
