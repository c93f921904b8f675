# `trust` names the disks that it gives up

## The problem

`trust` lets a shard go on without a voter. If a trusted disk was old or damaged, the missing one has the only copy of a confirmed payment.
On real processes that disk came back, was replaced like any other, and the payment was gone without trace ([bug 94](../bugs/94-damage-passes-for-a-torn-write.md)).
Nor did `trust` say that it was giving anything up, so it could be run while a node was merely slow to boot.

## The design

- **The command works out who is missing**, from the status of every node: the voters whose disk no running node has. It does nothing until `--lost` names them all.
  A node refuses the request of 0.1.0, which names none.
- **It leaves alone a shard that could not elect anyway.** Otherwise a `trust` that passes over a broken log would give up the very disk that the operator is told to fetch.
- **Each node logs the disk's fate, and puts it first in packets**: in every packet to that address, and in every packet of gossip. So the returning node stops before it follows a leader or hears a route.
- **`--take-back` undoes it**, at that node. Another shard may need the disk for its majority, and without this a word about one shard could lose another for good.

## What lost, on paper

| design | why not |
| --- | --- |
| Store the fate in the archive, and look at each start. | A node that was only cut off never starts, and one that restarts with its witness must serve without the archive. Either would follow the new leader first. |
| Put it in the node's record. | The next node at that address replaces the record, and routes can overtake it. |
| Let each replica say which voters it has not heard. | That takes a timer, and a short roster never campaigns, so it hears nobody. |
| Set the folder aside and join afresh. | It needs nobody, but nobody notices, and a shard that needs the disk loses it. |

## A wrong guess

Every packet was to carry the fate. Seed 7 of `--faults fence` showed that a fenced node then says more than that it is fenced. Its packets are left as they are.

## Cost and limits

A cluster that has never lost a disk this way pays one comparison for each packet. Afterwards each such disk adds its address and about 10 bytes to every packet of gossip, and to every packet for that address, for good.

- Format 3 can neither log nor send a fate. `trust` asks for the names there too, and says that the disk is not protected.
- A node can learn a route from a redirect before it has had any gossip since the `trust`, and pass that on. A route deletes a replica only once a repair has replaced it, which begins 10 seconds later. This has not been staged.
- The disk is evidence. Nothing compares it with the shard, or puts its payments back.

The tests are in `crates/sim/tests/suite/lost_disks.rs` and `crates/pennyrail/tests/processes/trust.rs`. The seeds' operator names the disks that the command would, and takes back each that returns.
