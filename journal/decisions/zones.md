# Zones

**The problem.** Copysets followed addresses, so on twelve nodes in three subnets every shard had a majority in one zone. With a zone out for 25 s, 31 to 38% of the keys stopped,
and all of them once the night had gathered the replicas. Using zones as machine labels cured that. But then no shard could split while a zone was out, and the first node back was given 8 to 16 replicas for its 4.

## Where the zone is stored

| option | |
| --- | --- |
| a new field, in successors of `Member`, `NodeRecord`, `NodeCapacity` and `NodeStatus` | Rosters are in routes, snapshots and answers to callers, so it takes a dozen new variants, and protects nothing in format 3. Not built. |
| **in the label that named the machine**, as `db7 in zone east` | No bytes change. Version 0.1.0 takes the whole label for a machine. |

While versions are mixed, a leader of 0.1.0 may take a labelled and an unlabelled node of one host for two machines. A later leader moves such a replica.

## The rule

Zones are counted from records. Counting those that answer would let a repair put two of three voters in one zone ten seconds into an outage, and that zone's loss would then lose confirmed payments.
For the same reason a drain cannot take three zones to two. The price is that a zone's only machine is not replaced until the zone has another.

## A split while a zone is out

What matters is what happens if a second zone fails before the first is back, and then the first returns.

| the new group has | the second loses its disks | the second reboots | |
| --- | --- | --- | --- |
| two voters in one zone, and one in the other | Confirmed payments are lost. | It recovers. | Not built. |
| two voters | It never has a quorum again. | It needs `trust`, since a short roster is never unanimous. | Not built. |
| two in each zone | It never has a quorum again. | It recovers. | Not built. |
| a third voter that is made later, in its own boot only | If the first lost power, it never has a quorum again. | If the first lost power, it needs `trust`. | The planted bug `placeholder-needs-its-boot`. |
| **a placeholder that is made in any boot** | It recovers as its giver does. | The same. | Chosen. |

A replica is otherwise never made for an earlier boot, because an old copy of a folder would make it twice. The exception widens the fault model by one line: any old copy of that disk counts against the group.
To keep that rare, a leader replaces a placeholder without making it, so it exists only after an election that found its zone back. A placeholder is marked by its id, a digest of the group and the disk.
A tag in the id's bits would have left too few random ones.

Of the first 6,000 seeds with zones, two made a placeholder again after a rollback, as the design allows. The simulator's exception had missed them, since they were dropped in the same turn.

## A zone's return

Each repair waits up to 30 s for its own node, but only if it has seen the zone out, or most of it silent. A uniform wait was simpler, and would have made the repair of one lost machine take 40 s and not 10.
Moves that even out a zone run only where consolidation cannot, since each would undo the other.

## Slow zones

A node compares itself with its median peer, and a zone's nodes vouched for each other. Each zone now counts once. A constant delay was no signal at all, since one link cannot show which end is far away.
With three zones it can: the node that is far from both others is the one. That costs eight small calls a second.

## A zone that callers still reach

On real processes in three network namespaces, a node whose zone was cut off kept an HTTP payment for 5.0 s before its 503. The drill had not shown that, because its cut spared the links by which HTTP calls reach their leaders.
A node that has heard no other zone for half a second now ends the calls that have met silence. We did not shorten the deadline for all, since a caller gains nothing by leaving a node that only waits for an election.

## Measured

One run each, on a shared machine, with TLS. Every promise held. **The full size was not played.**

| | `zone-out` at `--scale 0.2`, 16 cores | `small-zone-out` at 0.5 with `--http`, 8 cores | must |
| --- | --- | --- | --- |
| longest wait | 1,267 ms | 807 ms | 2,000 |
| p99 under 300 ms, after the cut and after the power loss | at once | from 1 s, and at once | 3 s |
| p99 before the power loss | 14 ms | 15 ms | |
| worst second's p99 as that zone returned | **65 ms**, and over twice the old for 3 s | **33 ms**, for 1 s | twice the old |

Before a cut-off node closed its connections and sent `Retry-After: 0`, the run over HTTP had a p99 of 1.5 s throughout the cut, and a wait of 6.9 s.

**The return misses its target.** We guessed that all groups' copies came at once, and let each node take part in one at a time (the commit "Send a returning zone one large copy at a time").
In two pairs of runs on six nodes the worst second was 71 and 50 ms with that, and 43 and 39 without, against 17 before. So it was taken out. Sending the copies at low priority gave 37 and 61 ms. The worst seconds are those in which the nodes start and read their folders,
on cores that they share with the others. We have not shown that this is the cause.

## The return, looked at again

The nodes' logs of one return showed four causes.

| cause | cure |
| --- | --- |
| Every leader walked and sent its whole shard. | [Head starts](head-starts.md). |
| In a zone of two, the first node back took all eight replicas, and then moved some on. It passed for a spare that stands in for a zone's only node. | A repair remembers which nodes were out. |
| A node's first handshake seeded the TLS library's generator, and held up its event loop and its door for 50 to 220 ms. | The node seeds it before it listens. |
| A node was handed leads while its other replicas were still catching up. | It reports the greatest leader load until then. |

The worst second's p99 during the return, against the usual one, in ms. Each figure is one run of `small-zone-out --tls --scale 0.5` on 8 cores of a busy host. The first two rows alternated. The cures were not timed one by one.

| | binary | with `--http` |
| --- | --- | --- |
| before | **32** against 14.3, **52** against 18.4, 21 against 14.1 | |
| the first three cures | **35** against 14.8, 27 against 13.9, 26 against 13.8 | |
| all four, with no pause in head starts | 25 against 13.1, **34** against 14.9, **35** against 16.1 | 19 against 15.7, 33 against 21.0 |

So **the target of twice is still missed in some runs**, and these few hardly tell the builds apart. In the last row the worst second is the one in which the nodes start, and one run had another as bad two seconds later. The other nodes logged waits for a core. We take its cause to be the replay of their logs,
with a thread for each replica, on cores that they share with the other nodes and the load. The full size has not been played.

A new leader also reports no load until its first sample, so several leads may go to one idle node at once, and one then moves again. That stands.

## Zones, as tuned in `7e23de0a`

A node's machine and zone are its `FailureDomain`. One predicate, `Spread::admits`, says whether a voter may be
beside some others. Founding, copysets, splits, repairs, moves, drains, releases and status all ask it, and both halves of a joint roster satisfy it.
Zones are counted from the nodes' records, and not from who answers, so an outage never loosens the rule. The guide has the shares.

| case | what happens |
| --- | --- |
| founding, or a restore | A founder that names a zone expects three, until no node has joined for 3 s. |
| a split while a zone is out, or leaving on notice | The new group's roster names a **placeholder** on the disk of the giver's voter there. Only a candidate has it made, as an empty replica that votes. A leader replaces it as soon as the zone has a place. |
| the number of replicas changes | All of a group's new voters are learners together, and join through one joint roster. Its surplus voters leave through one. So it never has a number in between, such as four. |
| a zone returns | A replica goes back to the node that lost it, and a placeholder's to its copyset. Any other node gets it only after 30 s, and while most of the zone is silent only within its memory. |
| a node returns later than that | Replicas move to it from fuller nodes of its zone, if autoscaling is off or shards take over 0.4 of `split_above`. Otherwise the rules for strain and headroom apply. |

While a placeholder is not made, every entry needs all the other zones. If a second zone then loses its disks, the placeholder and the survivor elect a leader as soon as the
first is back. After a reboot it starts unvouched, like any replica on that disk. So the new shard recovers in every case in which its giver does.
