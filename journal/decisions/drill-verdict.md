# A drill that cannot lose its verdict

**The problem.** A part kept its history in memory until the end, and the judge needed every part. So one dead caller in a hundred cost a large run its verdict. Two runs also never began, because callers missed `--start`.

## Calls that are not on record

| option | why not, or why |
| --- | --- |
| Write each call down before it is sent, on two machines | It puts a sync or a round trip before every call, which changes the load that is being measured. |
| Stop a caller whose record is 5 s behind, so that only 5 s of calls are in doubt | It needs a timer, and is untrue for a file that is copied with a delay. |
| Ask the ledger what became of each key | The judge would believe the ledger. |
| **Make the calls again from the seed** | It costs the run nothing, and works for a part of which nothing is left. |

Each write that the record lacks is *abandoned*: the checker lets it have happened or not, and owes it no answer. The price is that more histories pass at the accounts that those writes name. Money from nowhere is still found, which a test shows.

**Left.** A freeze is made from the answer to a read, so the seed does not give it, and the report warns of that. The first part's file is needed, since it names the shards at the start. If that part dies, the nodes go unwatched, and `progress` and `tidy` may be broken falsely. No file is copied to a second machine; a shared folder does that.

## The start

The first part listens, and gives the start once all are ready. A part with another scenario or seed is refused there, before the cluster has used its seed. A barrier through the ledger would have needed no port, but accounts that are not the scenario's.

## Rehearsals

`parts_wait_for_a_late_one_*` delays a caller, kills the first part and loses another's file. `a_cluster_that_has_lost_nodes_*` kills a shard's majority, and judges after the cluster has gone. The judge only reads files, so one that is killed is run again.
