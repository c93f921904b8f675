# What an overruling stands in for

**The problem.** `trust --without-archive` let a bare majority commit with no mark, so one restored machine could undo a payment ([bug 2420](../bugs/2420-a-restored-machine-undoes-an-overruled-payment.md)).

The bug had been left open on an argument: n1, n2 and the archive hold just what they would if n1 had been paused and n3 had crashed, and that must be served. The argument is right. But it shows only that the *later* election cannot be stopped.
The *earlier* payment can be, and its path is far rarer.

| rule | verdict |
| --- | --- |
| A bare majority and two scribes, as before | **Refuted** by the model, with and without scribes. |
| The later pair waits if its clocks show a gap | On paper. It stops a shard after an ordinary pause and a crash, and a hypervisor may hide the gap. |
| The fence records the overruling | On paper. By default the fence is in the archive, which is away. |
| Only commits need every voter, and a bare majority may still elect | **Refuted** by the model. The winner's first entry displaces a confirmed one. |
| Any disk that was ever given up may be left out | **Refuted** by the model, and the first version had it. A sleeper's roster was left behind, and one of its disks is lost much later. The sleeper and one old copy then make up "every voter". |
| **Only a disk that the operator has named to this replica may be left out** | **Built.** It held in 20,000 histories of each of four worlds. |
| No voter may ever be left out | Safe, but a shard that has lost a disk would have no way out during an outage of the archive. |

**The price.** A node that was only cut off must be wiped, or taken back, to get its shards going. With a zone and the archive away, that is each of the zone's nodes that has a replica.

**A lead.** The old rule was what kept two rebooted voters from electing beside the archive ([sound majorities](sound-majorities.md)). Without it, 300,000 walks found nothing against counting unvouched votes in a full roster of three, in a world with no overruling.
So bug 1010 may have a fix from format 7 on. It was not built: the model has no roster that was left behind by a merge, and no first entry that is written in doubt.
