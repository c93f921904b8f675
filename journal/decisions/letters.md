# Letters: a receipt that nobody awaits takes its time

## The problem

Among hundreds of shards, nearly every delivery holds one receipt. It was a call, so on a quiet node it cost a packet for each hop, each way, a probe and its return for most hops, and an entry of its own at the
receiver. That was over a third of a quiet node's wake-ups, and the hops grow with the cluster. [The last attempt](deliveries.md) found that packets are paid for in settling, and no way round that.

The way round is that most callers do not wait to settle. But the payer's shard cannot tell which do, since they ask the payee's.

## The design

[Receipts](../../docs/internals/receipts.md#letters) describes it. A delivery first goes as a letter, which waits for other traffic. The payee's leader reminds the payer's of a receipt that a caller waits for.
A reminder, a refusal and a timeout all do the same thing, which is to make the old call. So letters have no retries of their own, and the ledger's rules are unchanged.

## The rivals

Each row is one run of the simulator's small machines, at `780405ab`, where `RIVAL` chooses the design. A tenth of the payments wait to settle. Counts are for one node in a second, and bytes include 100 for each packet's headers.

| 20 payments and 2 holds a second | packets among 32, 256 | KB | turns | settle p99, ms |
| --- | --- | --- | --- | --- |
| calls, over two rings | 364, 424 | 58, 71 | 633, 704 | 17, 22 |
| **letters, over two rings** | 266, 283 | 45, 51 | 483, 504 | 20, 26 |
| letters, with a hub for each √n nodes | 278, 287 | 46, 50 | 500, 509 | 28, 74 |
| calls, with a mesh of two hops | 399, 542 | 61, 83 | 648, 798 | 24, 55 |
| letters, with that mesh | 312, 457 | 49, 70 | 534, 679 | 27, 58 |

| 2,500 payments a second | packets | KB of messages | commit p99 | settle p99 |
| --- | --- | --- | --- | --- |
| 8 nodes, which make calls | 2,880 | 534 | 7.1 | 25 |
| 128 nodes, calls | 3,532 | 1,190 | 10.1 | 31 |
| **letters** | 3,384 | 951 | 10.0 | 61, since mended |
| hubs | 3,208 | 878 | 12.2 | 71 |
| the mesh, calls | 3,560 | 904 | 9.7 | 57 |
| the mesh, letters | 3,136 | 776 | 9.0 | 78 |

All rows have probes that wait for a packet, so the first understates what calls used to cost. The hubs and the mesh were added to the rings, and their rounds, which lengthen with a node's neighbours, were not tuned.

**Letters gain most on a quiet node, and little on a busy one.** There, payee checks are what send the packets and what make the commits' tail, and letters leave both alone. The mesh is the one design that
shortened that tail, and it may be worth a run on separate machines. On 32 real processes, letters and the patient probes together cut a node's TCP segments from 743 a second to 582.

After the quiet node's other changes, the guard in `crates/sim/tests/suite/work.rs` counts 223 and 241 packets, and 39 and 45 KB: **1.08 and 1.15 times** from 32 nodes to 256.
On real processes with that load, a node sent 474 segments and 111 KB a second among 32, and 500 and 90 KB among 256. That is one run each on 16 cores, which the 256 nearly filled, and the drill polls a small cluster's nodes more often.

## What it costs

- An awaited receipt settles 2 to 4 ms later on a quiet cluster, and is delivered twice.
- A credit that nobody awaits waits up to 100 ms for each hop, and as long for an entry. If its letter is lost, it waits 1.5 s.
- A neighbour that stops forwarding is noticed 100 ms later.

## Wrong guesses

- A link first sent once it held 12 letters, and otherwise every 100 ms. A busy cluster has some little-used links, and its payees' leaders wait before they remind, so the p99 of settling doubled. With posts that follow
  the node's whole traffic it is 32 ms.
- The guard first measured 1.24 and then 1.26 times the bytes. The first was payee checks: a node learns a shard's merchants only by asking that shard, so 256 nodes take longer to warm up. The second was
  gossip, 20 packets a second against 4, which ended once the test waited for leads to stop moving. It measures a warm cluster at rest. **A cluster that has just grown is at the limit or over it.**

## Not built

- **One command for many deliveries.** They share an entry already. A delivery's own fields take about 14 bytes beside a receipt's 45 or more, and most are its stream and numbers, which cannot be shared.
- **A flag on the payment that says that its caller will wait.** A client cannot tell whether a node would read it.

## Receipts in bulk

On 6 real nodes with 8 shards at 180,000 payments a second, receipts' own functions took about 5% of the nodes' samples, besides the credits themselves. So their bytes were left as they are.
Three small changes followed, which one pair of runs measured together:

| | samples before | after |
| --- | --- | --- |
| no look at the queues for each payment, while the outbox is short | 147 | 16 |
| pages are sized once, and compacted only when they age: all allocation and copying | 5,104 | 4,695 |
| the same: `Outbox::insert` and `remove` themselves | 729 | 898 |
| all samples | 59,900 | 54,500 |

Only the first is beyond the noise. A delivery that is credited whole also leaves its queue in one step.

With all of 200,000 payments a second going to one merchant, the commit p99 was 14 ms. Other transfers settled with a p99 of 26 ms, and an eighth of them went to that merchant's shard.

## Letters, as tuned in `7e23de0a`

In a cluster that uses the overlay, a delivery first goes as a **letter**: a message with no retries, which waits for packets and entries that go anyway.
Its answer is a letter too, and says how far the cursors have come. Each node combines all the letters for one neighbour in one message, with four bytes for each address.

A stream writes about 1,000 letters a second to all shards together, so its receipts for one shard gather for a millisecond for each shard, up to 128 ms or 32 receipts.
They do not gather behind a receipt that a caller waits for, or one whose payee had to be checked, or while callers wait for a third of them.

| a delivery goes at once, as a call, if | how the sender knows |
| --- | --- |
| a caller waits for one of its receipts to settle | The payee's leader sends a reminder. A busy node's letters are as fast as calls, so it sends a letter at once, and a call only if one is 80 ms old. |
| its letter was refused, or credited only in part | The letter is returned. |
| its letter was lost | There is no answer for 1.5 s. |
| over 256 receipts wait for that shard, or 31,250 for all | |

A quiet node sends the letters that have found no packet every 100 ms, and a busy one up to once a round. So among hundreds of quiet nodes, **a credit that nobody waits for takes a few
tenths of a second**. A caller who needs it sooner waits for `settled`.
