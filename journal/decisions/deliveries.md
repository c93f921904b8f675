# What deliveries cost

**The problem.** On [64 small machines](../measurements/many-small-machines.md#what-is-left-of-the-tail-on-64-machines) the commit p99 was 1.4 to 1.8 times the control's, and longer rounds in
[the overlay](overlay.md) nearly closed the gap. We had never shown how deliveries slow commits. So we counted what a node does.

**These are counts, and not a proof about that tail.** The simulator's commits have almost no tail at any size, and the machine that ran the real processes was shared.

## What grows with the cluster

The simulator played small machines, on which a commit takes about 4 ms, with the mix of payments of those runs. These are one node's counts in a second, at 2,500 transfers a second, before any change.

| nodes | turns | log writes | appends | packets without Raft | all packets | envelopes | KB sent | KB logged | settle p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 7,535 | 1,792 | 1,215 | 973 | 3,462 | 2,160 | 547 | 499 | 15 / 22 |
| 64 | 8,063 | 1,739 | 1,213 | 1,548 | 3,964 | 12,095 | 1,052 | 572 | 21 / 33 |
| 128 | 7,819 | 1,565 | 1,212 | 1,681 | 3,855 | 13,963 | 1,154 | 575 | 22 / **48** |

- **The wrong guess was that deliveries add entries and syncs.** At this load every beat has a payment anyway. They do add some below about 1,000 transfers a second.
- **Envelopes grow sixfold, but are cheap.** In a profile of 48 real processes at 1,000 transfers a second each, decoding, routing and encoding them took about a tenth of the event loop's time outside the kernel.
  The rest of the profile was flat. The loop woke 2,900 times a second, at 75 µs a time.
- **So the cost is packets, and the wake-ups at both ends of each.** Each link had a timer of its own, and each packet woke its receiver.
- **The tail of settling had another cause**: [the limit on deliveries to a large merchant](overlay.md#a-large-merchant-got-a-delivery-for-every-receipt) also held back every other payee of its shard, for up to 32 ms at this size.
- A leader looked at every shard's queue in every round, and a forwarder found its hop by comparing strings. Neither was large, but both grew with the cluster.

## What we changed

1. Links send on the node's beat, and each queue keeps its own round, so an ordinary receipt no longer waits twice. A majority vote finds a shard's large merchant, and its other payees get a second share (`ab77d8e`).
2. Addresses are inline, and a hop is found by hash (`5c8f41a`).
3. A connection that carries only envelopes does not wake a loop that is waiting for its beat (`e2e57ee`). The simulator does not model this.
4. A delivery rides in the next payment's entry, unless a caller waits for its stream (`dcb34b0`). [An earlier try](wake-ups.md#what-lost) made every delivery wait, and lost by slower settling.
   At 300 transfers a second on 64 nodes, this one cut log writes from 1,260 to 900, and settling was no slower. At 2,500 it changes nothing.

Three clusters of 16 real processes ran side by side, at 1,000 transfers a second for each node, with syncs slowed to 3 ms. This is **one run**. In four others the machine was crowded, and they showed little or nothing.

| each node | wake-ups of the loop | its CPU, ms a second | sends | commit p50 / p99 | settle p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| before | 2,094 | 229 | 3,245 | 7.3 / 10.4 | 20 / 28 |
| 1 and 2, with payee checks on the beat too | 1,754 | 201 | 2,813 | 7.4 / 12.8 | 23 / 36 |
| and 3 | 1,426 | 179 | 2,734 | 7.6 / 12.8 | 23 / 36 |

That run showed the price of making payee checks wait for a beat: 8 ms of settling, and the p99 of a new cluster's commits. So a check now leaves in any turn, which gives back most of the packets.
**What is left is a modest gain.** In two such runs of `dcb34b0` beside the old build, the loop woke 13 and 17% less often, took 7% less CPU and sent 6% less, with the same latencies.
That build also has [beats on a grid](beats.md). On it, a cluster of 32 ran beside one of 8 at 1,200 a second for each node. Their loops took 198 and 189 ms a second,
their commit p99s were 10.4 and 10.1, and their settle p99s 33 and 29.

## What lost

Simulated, with 64 and then 128 nodes at 2,500 transfers a second. The first row is `dcb34b0` before the grid.

| | packets | envelopes | settle p99 |
| --- | --- | --- | --- |
| **as chosen** | 3,940 and 3,696 | 13,128 and 15,084 | **29 and 30** |
| payee checks on the beat (`ab77d8e`) | 3,472 and 3,363 | about the same | 33 and 34 |
| two packets a round for checks, and not four | 3,616 and 3,292 | about the same | 32 and 34 |
| rounds twice as long | 3,408 and 3,176 | about the same | 39 and 40 |
| one ring | 3,756 and 3,544 | 17,980 and 20,808 | 33 and 35 |
| paths that count a ring's link as 2.5 of replication's | 3,928 and 3,708 | 13,536 and 15,644 | 28 and 31 |

**Packets are paid for in settling, and we found no way round that.** A large cluster still sends about a fifth more of them than a ledger of 8. On real machines, [fewer packets for checks](../measurements/many-small-machines.md#64-machines-on-29c2ac1)
did nothing for commits and cost 12 ms of settling, so we kept the faster checks.

Two ideas were not built. **Cumulative acknowledgements and lazier receipts** need several receipts for one shard, and among 1,000 shards an ordinary queue gets one a second. **Opaque envelopes** need a second
format, to save part of that tenth.

## A merchant that its shard cannot keep up with

On 12 real processes, one merchant was paid 72,000 times a second. Its leader took about 95 ms of CPU a second more than another leader, archive included, and its followers' loops about 36 more: **1.3 and 0.5 µs a credit**,
with nothing standing out in either profile. That leaves out the 4,000 deliveries a second of a large cluster, and the network's cost for 15 MB a second. A core half as fast would give it about a quarter of its time.

A slower one might not keep up, so we simulated that: 16 nodes owed one shard 16,000 credits a second for 4 s, with a cost of 100 µs for each record and entries of 256 commands.

| | p99 of all payers | the longest | bytes moved for each receipt |
| --- | --- | --- | --- |
| before | 2,355 ms | 2,551 | 154 |
| `717123b` | **127 ms** | 184 | 78 |

The shard's own payers had waited in one queue with the deliveries, and senders that timed out added copies to it. Now only two entries' worth of credits is in the log at a time, and the rest is refused after 100 ms.
Refusal alone made senders offer their whole backlog again and again, at 1,456 bytes for each receipt in the test, so they now halve a delivery that is refused.
**The bound is a count, and not a time.** At that cost and the default of 4,096 commands in an entry, payers still waited 3 s. At the measured cost those two entries are 11 ms of work.

## Riders who were paid twice

An account that is asked about twice is told to every node, which is work for one payment that grows with the cluster. In `million-a-second.toml`, chance alone has about 390,000 riders paid twice during the peak.
That is twice its merchants, in a cache of 524,000. About 38,000 are paid three times, so from 500 nodes on it takes three questions. **This is reckoned from the scenario's distributions, and was not measured.**

## How to repeat it

```sh
NODES=128 SHARDS=128 RATE=2500 cargo test --release -p sim --test work -- --nocapture
```

## What a delivery costs, as tuned in `7e23de0a`

**A delivery seldom starts a round of Raft.** It waits up to 10 ms for the next payment's entry, or 100 ms if it is a letter, unless a caller waits for its stream to settle. The
sender's record that it was credited waits up to 200 ms in the same way.

**A large merchant gets about 4,000 deliveries a second at most**, however large the cluster, because each sender keeps to its share of that
(`crates/node/src/receipts/delivery_rate.rs`). So its receipts arrive many to a delivery, and take longer to settle: up to a quarter of a millisecond more for each shard.
The other payees of its shard have a second share of the same size, and do not wait for it.

**A shard that cannot keep up with its credits keeps no payer waiting for long.** It lets two entries' worth of credits into its log at a time
(`crates/node/src/receipts/incoming.rs`), and refuses a delivery that has waited 100 ms. The sender halves the size of its deliveries after a refusal or a timeout, and lets it grow again
with each that is credited. The backlog stays in the senders' outboxes, which are bounded. Every receipt for that shard
settles late meanwhile, since a stream is credited in order.
