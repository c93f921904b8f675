# `trust` names the disks that it gives up

## The problem

`trust` lets a shard go on without a voter. If a trusted disk was old or damaged, the missing one has the only copy of a confirmed payment.
On real processes that disk came back, was replaced like any other, and the payment was gone without trace ([bug 94](../bugs/94-damage-passes-for-a-torn-write.md)).
Nor did `trust` say that it was giving anything up, so it could be run while a node was merely slow to boot.

## The design

- **The command works out who is missing**, from the status of every node: the voters whose disk no running node has. It does nothing until `--lost` names them all.
  A node refuses the request of 0.1.0, which names none.
- **It leaves alone a shard that could not elect anyway.** Otherwise a `trust` that passes over a broken log would give up the very disk that the operator is told to fetch.
- **Each node logs the disk's fate, and puts it first in every packet.** So the returning node stops before it follows a leader or hears a route.
- **Format 3 sends a fate as a watermark, and logs it as a room**, since 0.1.0 can read no new variant. That release passes the watermark on, and forgets the room.
- **`--take-back` undoes it**, at that node. Another shard may need the disk for its majority, and without this a word about one shard could lose another for good.

## What lost, on paper

| design | why not |
| --- | --- |
| Store the fate in the archive, and look at each start. | A node that was only cut off never starts, and one that restarts with its witness must serve without the archive. Either would follow the new leader first. |
| In format 3, send the new message to nodes whose record has format 4. | The record is stale when a node goes back to 0.1.0, or an empty one takes its address. That node could then read no packet. |
| Put it in the node's record. | The next node at that address replaces the record, and routes can overtake it. |
| Let each replica say which voters it has not heard. | That takes a timer, and a short roster never campaigns, so it hears nobody. |
| Set the folder aside and join afresh. | It needs nobody, but nobody notices, and a shard that needs the disk loses it. |

## Wrong guesses

At first a fate went only to the disk's address and with gossip (`63d0e619`). But a voter that has never rebooted is not told by `trust`. In the simulator it won the election, and led the cut-off disk before any gossip came.
A list of the messages that need the fate would also have to cover redirects and a merge's parcels, so there is none.

A fenced node's packets were to carry the fate too. Seed 7 of `--faults fence` showed that a fenced node then says more than that it is fenced. Its packets are left as they are.

## Cost and limits

A cluster that has never lost a disk this way pays one comparison for each packet. Afterwards each such disk adds about 11 bytes to every packet, for good.

- A node that runs 0.1.0 does not stop on such a disk, and may overwrite one before it passes the fate on. `trust` says so.
- The disk is evidence. Nothing compares it with the shard, or puts its payments back.

The tests are in `crates/sim/tests/suite/lost_disks.rs` and `crates/pennyrail/tests/processes/trust.rs`. The seeds' operator names the disks that the command would, and takes back each that returns.
