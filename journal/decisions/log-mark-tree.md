# Log marks move to a tree

**The problem** is [bug 923](../bugs/923-log-marks-slow-a-versioned-bucket.md): the cost of a log mark grew with the marks before it, and every mark read one object that all shards share. S3 serves about 5,500 reads a second under one prefix.

## The layout

| design | verdict |
| --- | --- |
| One object for each group, replaced with `If-Match` | On paper. One request, but its versions pile up in one place, and a folder has no such write. |
| Never delete, as for the archive's other marks | On paper. The write needs no listing, but a busy shard leaves a million objects for each day of an outage. |
| Delete, and confirm by reading the predecessor | On paper, and unsafe. A reverted leader can recreate a freed predecessor, and after a second revert believe in its successor. |
| **Today's rule, with the number's digits spread over folders of 256 names** | **Built.** The safety argument is unchanged. A listing stops among the 32 live marks, and reads a few small folders on the way. |

The listing that confirms a mark also shows its predecessor. That proves it to be the archive in which the predecessor was found, so `cluster` is read only for a series' first mark and when the newest is read.
A fenced archive therefore takes marks until its node notices, within 3 s. Nothing rested on that refusal: a whole shard never asks the archive, and the lease is what stops a cluster. The simulator's archive now takes them too.

## The move

Nodes hear of an upgrade at different moments, so two leaders of one group may believe in different layouts. They must still compete for one name.

| design | verdict |
| --- | --- |
| Choose the layout by the node's format | Unsafe: both would succeed. |
| A forwarding mark, whose contents say that its successors are in the tree | On paper. Each process must remember which groups have moved, and damage to that one object forks the series. |
| Close the folder, and go on numbering in the tree | On paper, and unsafe. A write that lands after the closing is seen by some readers only, so two successors get different numbers. |
| **Close the folder, and give its last mark a fixed number** | **Built.** Whichever last mark a reader sees, its successor is number 2^48. The layout follows from the number alone, and the node knows nothing of it. |

The folder is closed after its 32nd mark, just before it would have had its first deletion. To close it at once would have put a lost write and a new reading into each group's first failover.
As it is, that costs one payment about four requests more, once in a group's life. A reading lists both places at once, and does not wait for the flat folder if the tree has a mark, since format 5 may have made that slow.
