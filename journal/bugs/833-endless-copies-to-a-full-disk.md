# 833. Shards copy to an emptied full disk without end

**Found by** independent testing of the fix of bug 780: `scripts/stand-ins/endless_copies.py`.

**How it shows.** One disk of six was left 2 MB, and its replicas moved off. Other shards then evened out its zone onto it, up to 109 times in 40 s. In two runs of four the node stopped for lack of space. No answer was wrong.
`158f405f` made no copy, since its replicas stayed on the full disk.

**Cause,** by reading. A node that holds nothing is never short of disk. A shard shuns only a node that it has left for lack of room, and not one whose learner it has dropped.

**Fixed** in both places. An empty node is short of disk if it has under half of its log's limit free, which is 128 MiB. And a shard's moves that can wait pass over a node where its copy has failed, for 5 s, then 60 s, and then 15 minutes.

**Tests.** `small_disks::an_empty_node_with_a_full_disk_*`, and `a_move_that_can_wait_passes_over_*` in `placement`. The script has not been run again.
