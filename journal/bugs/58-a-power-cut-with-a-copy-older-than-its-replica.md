# 58. After a power cut, a shard waits for `trust` if one folder is older than its replica

**Found by** the outside check.

**How it showed.** In the outside check's run `round` on `1aca129`, a node's folder was copied, a split then gave it a replica, and the power was cut with that copy put back.
The new shard never had a leader again, though its other two folders were sound. The run does not give `trust` after that fault, and went on to harm disks: first one of the two, and
three minutes later the node of the copy. Status then said rightly that too few copies were left.

**Cause.** This is a price of [the fix of bug 1](01-retired-shard-comes-back.md). The node no longer makes the replica again, so the unanimous election that follows a power cut lacks its vote. `c61c1d0` made it again,
blank, and went on. Such blank votes are what elected a retired shard.

**Part of the fault model.** The script `disks/power-cut-with-a-copy-older-than-its-replica` shows the wait and its end. Status says `needs_trust`, and `pennyrail trust` ends the wait:
see `status::it_asks_for_trust_when_a_folder_is_older_than_its_replica_which_is_not_made_again`. A node that comes back empty leaves its shard waiting in the same way, as it did on `c61c1d0`.

**The attempt that failed: a roll call** (`8821ee4f` to `b1216dc7`). Every node was listed in the archive before it joined. A candidate asked them all whether anything had taken its roster's place, and if none knew of
anything, its election was unanimous without the lost voter. Shards then served within 1.1 s of such a power cut, 24 more amid handoffs lost nothing, and 10,000 seeds each of `sleepers` and `trust` passed.
But three people in turn got two owners out of it, so it was taken out. That is [bug 78](78-a-roll-call-revives-a-roster.md).

| what lost, on paper | why |
| --- | --- |
| Go by the boots that the two remember. | A sleeper and a copy from the day that it left remember just what two sound replicas would. |
| Go by the archive's marks. | A shard may move or merge while the archive is away, and leave no mark. |
| Ask the nodes that the three know. | All three may be older than the nodes that hold the shard now. |

**While enough nodes are silent to hold a majority, no fix is possible.** In `old-copy-beside-an-idle-one` the shard has moved to them, inside the fault model, and a leader would spend a balance twice. Let the archive have been away during
that move, as promise 16 allows. The three nodes and the archive then hold just what they would after this power cut.

Nor is one possible for a node that comes back empty, since its volume may only be mounted late. In `late-mount-is-not-excused` that volume alone has a payment, one other disk is an old copy, and
the two that are up cannot tell that from a wiped disk beside two sound ones.
