# 1156. A given-up file that holds a fork hides the intact files below it

**Found by** independent testing. **Fixed.**

**How it showed.** A healthy shard's 64th file of 80 had 2 rows, and was lost. After the salvage the feed lacked 78 of 174 events, and 66 of 84 confirmed keys were undecided. No key paid twice, and the feed reported a gap.

**Cause.** A search reaches older files only by forks. One file in 8 holds a bucket's fork, and one in 64 a fork of forks.

**Fix.** The salvage remakes each lost fork from a listing, and then runs again, since the fork had hidden files from its own look-ups too. [The decision](../decisions/remade-forks.md) has the options and what is left.

**The tests** are `a_given_up_file_hides_no_other` and `a_file_that_a_salvage_has_given_up_hides_no_key_*`. The first was `known_bug_1156_*`.

**What is left is open,** and is listed as lost data. [The second reading](../verification/test-changes-format-6/second-reading-of-crews-and-shipping.md) says why. `known_bug_1156_*` shows an archive with no `origin-links`. No test has an ancestor of formats 1 to 3.
