# 833. Shards copy to an emptied full disk without end

**Found by** independent testing of the fix of bug 780: `scripts/stand-ins/endless_copies.py`. **It is open.**

**How it shows.** One disk of six was left 2 MB, and its replicas moved off. Other shards then evened out its zone onto it, up to 109 times in 40 s. In two runs of four the node stopped for lack of space. No answer was wrong.
`158f405f` made no copy, since its replicas stayed on the full disk.

**Cause,** by reading. A node that holds nothing is never short of disk. A shard shuns only a node that it has left for lack of room, and not one whose learner it has dropped.

**Left to try.** Shun that one too. No fix was tried.

**Test.** Only the script, which CI does not run.
