# A shard is rebuilt from its survivor

**The problem** was [K1](../bugs/553-a-salvage-stops-every-shard.md): a shard that had lost two disks of three never served again, and its salvage stopped every shard.
The argument that nothing better was possible is older than [log marks](log-marks.md). With them, a payment that the survivor lacks has left a mark, so the archive tells the two histories apart.

## The options

| design | what it costs | verdict |
| --- | --- | --- |
| Force the roster down to the survivor, as etcd's `--force-new-cluster` does, and grow it like a founder's | A sole voter needs no mark, so a snapshot of that moment could later fork the shard. A short roster serves only once it has three voters. It needs a new kind of entry. | On paper. |
| One entry that jumps to a full roster of the survivor and blank replicas | It must choose the nodes before it has a leader. If one of them fails during the copy, the shard has lost its majority again. | On paper. |
| A new group, which takes the keys in a new epoch | Receipts, handoffs and routes all have to cross the change. [That was tried](salvage-beside-serving-shards.md), and needed a lease. | Not again. |
| **The survivor leads alone in the old roster, with a mark for each commit, and the ordinary repair replaces the others** | Replicas are copied one after another, so one survivor of five waits for two copies. A restart of the survivor needs the command again. | **Built.** |

Only [the fence](#the-old-roster) stores anything new. The one new step of a roster is to take a joint one back, for a survivor that was being replaced.

## Choices within it

- **The lost disks are not given up,** as they are by `trust`. That would stop their nodes, and so other shards, if they were only cut off. The marks shut them out of this shard, and if the operator was wrong,
  [their replicas are kept](../bugs/17-old-folders-that-are-vouched-for.md#the-evidence-is-kept).
- **The examination comes first, and only reads.** To campaign and let the ordinary rules refuse would raise the term, and drop the survivor's uncommitted entries, which a salvage uses.
- **The survivor stores marks before its comparison,** unlike a group that may be all old copies. Otherwise it would commit its first entry on a reading, and a pair that was still serving would then contradict it and stop for good.
  So the examination compares the archive's levels beforehand, where the unapplied entries allow.
- **A broken log is refused, with no flag to override that.** A salvage loses no more, and names what it may have lost.
- **A voter that is joining is refused.** Raft applies a roster only once it is committed, so entries after the joint one may have been committed by the old voters alone.
- `history/survivor.rs` alone decides whether a survivor is complete. Recorded crews would add their test there.

## What the seeds found

`--faults rebuild` loses a majority at any stage of a handoff or a repair, has every survivor asked at once, and wakes the lost nodes at any moment. Four of the first 1,000 seeds failed, and none had lost anything.

- A learner never gives up on its leader, so it said that the shard needed no rebuild.
- The lost pair, cut off, won a term by votes that the rebuilt group later won too. It can never take office, so [the simulator's rule](../verification/test-changes-format-6/rebuild.md) was too strong for such a group.
- In two, every spare node was drained. The rebuild then waits for a new node, and says so.

With two zones gone, 5 shards of 8 waited for the rest of the first zone to return, as a repair does so as not to fill one node. A survivor now takes any place.

A script found that a demoted voter counted as just heard from, so that the second repair of five replicas waited 10 s.

Status first inferred a rebuild from a leader that missed most voters. So does a winner that waits for the archive, and a test of old copies then timed out. A survivor now has a role of its own.
Programs of the version before cannot read that node's status while it lasts.

In the simulator a small shard serves about 1.4 s after the command: a second to be sure that it has no leader, and 0.2 s in which the lost voters do not answer.

## The old roster

The lost voters need no log mark if they are overruled ([1101](../bugs/1101-the-lost-pair-is-overruled.md)), or meet an old copy of the survivor ([1103](../bugs/1103-an-old-copy-completes-the-old-roster.md)).

| design | verdict |
| --- | --- |
| Make the old roster unable to form a quorum | A rebuild can write only to the survivor, other nodes and the stores. A copy undoes the first, and a partition hides the rest. |
| Wait out a lease before the rebuilt shard serves | It would close all of it, with a record at the fence. But it takes 16 minutes, where promise 38 has 10 seconds. |
| A winner with an unsure vote waits until it has read the log mark | Every reboot in an outage would stop a shard (promise 16), and a machine that is restored with its memory has no unsure vote. |
| Give up the lost disks | It stops other shards if they were only cut off, and a pair that is cut off never hears of it. |
| **A record in the fence's chain, and a search whenever a machine may have gone back** | **Built,** in `context/rebuilds.rs`. A look costs no further request. A rebuild needs the fence, and takes a second more for each voter that it needs. |

- **The tip is that of the joint roster.** The survivor's first entry would not do: a copy from the middle of the rebuild has that, and still has the old voters.
- **The survivor waits a second after the record,** so that any return to before it is a leap that its peers see. They see none if they are frozen for the same span, which the fault model assumes away.
- **A first version held the messages of every peer that was heard for the first time.** That delayed transfers in two tests of memory. A stranger's clock is now compared with the node's own at its start.
- **It also went by the peer's uptime alone.** Packets show that only to a second, and the simulator's runs a tenth slow, so five tests had holds with nothing wrong.
- The winner's reading of the log mark stays. It waits longer for a slow archive than the search's 0.4 s.

## What is not covered

- **An overruling that nobody survives to tell of.** With the survivor down and the archive away, the pair may serve on `trust --without-archive`, and be destroyed before the archive is back. If they confirm nothing, all that is left is the same.
  Other nodes' routes expose it if the pair has held an election, which it does once any call has waited half a second. They do not if there are no other nodes, if all have restarted, or if the shard was overruled while idle. So the operator declares it.
  To raise the term at each overruling would close the last of those. It was not tried, since the next leader would wait again for an archive that hangs.
- **An overruling of the lost pair afterwards,** within one lease, by an operator who reaches no node of the rebuilt shard, while the pair reaches no store ([bug 1101](../bugs/1101-the-lost-pair-is-overruled.md)).
- **An old copy from after the last archived file,** as after any power cut.
- **A survivor that was 12 ms late at that moment** is refused, though the entry that it lacks may never have been confirmed.
- If the first key's shard is lost and every spare node is drained, no drain can be undone. A new node must be started.
- **The whole old roster,** made of the lost disks and an old copy of the survivor, within one lease, if it reaches no store and no node that knows ([bug 1103](../bugs/1103-an-old-copy-completes-the-old-roster.md)). So the operator wipes the lost disks.
