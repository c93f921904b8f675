# 1156. A given-up file that holds a fork hides the intact files below it

**Found by** independent testing. **Open.**

**How it showed.** A healthy shard's 64th file of 80 had 2 rows, and was lost. After the salvage the feed lacked 78 of 174 events, and 66 of 84 confirmed keys were undecided. No key paid twice, and the feed reported a gap.

**Cause.** A search reaches older files only by forks. One file in 8 holds a bucket's fork, and one in 64 a fork of forks.

**A fix** would have the salvage make the fork anew from a listing, and keep it beside `given-up` for the readers.

**The test** is `known_bug_1156_*`.
