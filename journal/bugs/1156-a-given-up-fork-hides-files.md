# 1156. A given-up file that holds a fork hides the intact files below it

**Found by** independent testing. **Fixed.**

**How it showed.** A healthy shard's 64th file of 80 had 2 rows, and was lost. After the salvage the feed lacked 78 of 174 events, and 66 of 84 confirmed keys were undecided. No key paid twice, and the feed reported a gap.

**Cause.** A search reaches older files only by forks. One file in 8 holds a bucket's fork, and one in 64 a fork of forks.

**Fix.** The salvage remakes each lost fork from a listing, and then runs again, since the fork had hidden files from its own look-ups too. [The decision](../decisions/remade-forks.md) has the options and what is left.

**The tests** are `a_given_up_file_hides_no_other` and `a_file_that_a_salvage_has_given_up_hides_no_key_*`. The first was `known_bug_1156_*`.

## The rest

[A second reading](../verification/test-changes-format-6/second-reading-of-crews-and-shipping.md) found that an ancestor's files stayed hidden if they were of era 0, or if the archive had no `origin-links`. **Fixed.**

**Cause.** An ancestor also has files from after the cut, and only `origin-links` and the dates of later eras told them apart.

**Fix.** `ledger::Descent` proves a file to be from before the cut by what the ledger still has: the feed time at which its keys left that ancestor, the links that are intact, and each account's chain of files and sequence numbers. It uses no clock.
The same work found that a remade fork left out a file of era 0 whose bucket had no entry, or whose first row was the fork's last. Those are now found by their keys' dates.

**Cost.** Such a salvage reads every file of the lineage once more. Others do not.

**What no design can do.** Take a file of era 0 that nothing intact names, and none of whose accounts has a later entry that is known to be the ancestor's. Either it was below the lost fork. Or a second lost file was, with the same dates and count, and this one was written after the cut under a clock that had stepped back.
What is left is the same in both, and in the second its payments were lost by the restore. So its keys stay undecided, and the feed reports its gap.

**The tests** are `a_given_up_file_hides_no_key_of_an_intact_one_without_origin_links`, which was `known_bug_1156_*`, and `a_lost_fork_hides_no_file_of_an_ancestor_*`. That has 14 lineages of era 0 under clocks that stand still.
