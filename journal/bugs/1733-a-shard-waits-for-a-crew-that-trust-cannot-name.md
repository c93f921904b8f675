# 1733. A shard waited for its crew, and neither `rebuild` nor `trust` freed it

**Found by** seed 71 of `zones` and seed 129 of `replicas`. No invariant broke, and no answer was wrong. There were two causes, and **both are fixed.**

## Parcels filled the node

In both seeds the waiting group was the receiver of a handoff. Its giver sent it 148 imports a second, each of which waited 100 ms for a leader.
All other requests that wait for one shard may take half of a node's room, but these had no such bound. So they kept the node full, with the simulator's room for 8.
It refused every caller as overloaded, and the operator's command waited behind their calls in the client's throttle, for good.

The first guess was that the simulator's operator should have a client of its own. But callers of the node's other shards were refused too, which breaks the isolation of failures.

**Fix.** A parcel waits under the same bound as any other request. To refuse it at once while a crew is awaited would have left out every other way of having no leader.

**Test.** The script `rebuild/receiver-is-sent-more-parcels-than-it-has-room-for` failed under 20 seeds of 20.

## The member was gone, and its disk was not

In seed 71 the leader n3 records n2 as out, and comes back on a copy from before its replica was made. A rebuild from n1 is refused as late, and one from n2 as out.
`trust` could only give up disks that no node has, so it did nothing. Status said to bring back n3, which was up.

| design | verdict |
| --- | --- |
| Go on with no operator, since such a disk has been harmed, and so the other member has not | Unsafe, on paper. The crew merges the shard away, and one member deletes its replica. The other is reverted to before the merge, and meets the voter that was out. Only one machine is harmed. |
| `trust --lost` gives up that disk too | On paper. It stops a node that may have been given other shards since, and there is nothing on it to protect. |
| **`trust` excuses that one replica, for the winner's term** | **Built.** The winner knows of it, since the node refuses its invitation and no replica asks for votes. It counts as a disk that was given up does, with the same record at the fence. |

The operator declares what a plain `trust` always has. Status now says that the folder is an old copy, and advises that command. After a power cut it takes two: the first only lets the others elect a winner.

If the winner fails between its first entry and the fence's record, its successor does not make that record. The record keeps a member that was only cut off from committing with a reverted survivor, and this member no longer exists.

**Tests.** `lost_members::trust_frees_a_shard_*` failed under 20 seeds of 20. Both seeds are back among the others, but these fixes and that of [bug 1801](1801-a-snapshot-has-no-digest.md) have dealt them afresh, so they show nothing.

**The wait for an operator stays open.** [Two more rules](../decisions/sound-majorities.md#two-outages-in-turn) were modelled, and both confirm rival entries. `known_bug_1733_*` is expected to fail.
