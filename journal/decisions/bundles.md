# Batches that stay whole, and what a million a second breaks

**The problem.** `festival.toml` passed a p99 of 200 ms at 160,000 transfers a second, where `bench` gets nearly twice that from one shard.

All runs below had 8 cores of a crowded virtual machine unless they say otherwise, with data in memory and no LTO. Each is **one run**, and like runs differed by about 15% in CPU and up to twofold in a p99. Every drill passed.
The *steady* load is festival's mix at 200,000 a second, with TLS, on 4 nodes and 4 shards. Its 20 clients give each connection festival's 3,100 calls a second.

## Why the festival cost more

The drill itself sent a frame for each call. With that mended, and with the first two changes below, the nodes spent this many ns on a transfer:

| | ledger | kernel | allocator, copies | codec | TLS | calls | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bench`, frames of 4,096 | 4,520 | 690 | 360 | 340 | 0 | 130 | 9,060 |
| steady | 5,590 | 4,990 | 1,640 | 970 | 630 | 720 | 19,880 |

Its 384 connections get about six answers in a beat. So the difference is paid for each frame and each turn, and for receipts, and not for each transfer.

## The call's path

| steady, each row with those above | p50, ms | p99 | nodes' CPU, s |
| --- | --- | --- | --- |
| a frame for each call (16 clients, cores shared with the nodes) | 29 | 114 | |
| a frame for each client and turn | 18 | 127 | 81 |
| first attempts in a ring, and lingering | 19 | 60 | 71 |
| bundles in the node | 7 | 30 | 82 |

A node that is less behind takes more turns, so CPU at a fixed load hides a gain. In `bench`, the symbols of calls take 130 ns, where the whole stage with its codec took 980. The client takes 790 in all, and took 1,400.

**We did not add a batch to the wire.** In `bench` the whole codec takes 340 ns, most of it for log entries. A second form of request would save about 50, and would need a negotiation with old nodes.
With bundles made in the node, old libraries and lone callers gain too. Fixed-width entries, and a leader that keeps its commands in place of decoding them, would each save about 2% by the profile. Neither was built.

**A bundle is a turn's calls, not a frame's.** One for each frame would have held six calls, and one for a lone caller.

**Lingering has no rate in it.** A frame leaves when it holds half as many calls as are unanswered, so it follows the round trip, and a caller with few calls never waits.
The simulator's scripts do not linger, since one of their clients stands for many callers. With it, three scripts of placement found their nodes too cool to split. The seeds do linger.

**The payee cache** had as many slots as festival has merchants, and riders who were paid once pushed those out. It is now twice as large, and keeps what has been used twice. Its gain was not measured alone.

## More load meant fewer commits

Twelve callers that never give up offered one shard 900,000 a second for 7 s.

| | thousands committed a second, in each 5 s from the fifth | longest wait | the p99 afterwards (11 ms before) |
| --- | --- | --- | --- |
| windows that double in each round trip | 403, 338, 217, 145, 46 | 26 s | 46 |
| windows that grow by 64 calls in 10 ms (and the faster store) | 407, 427, 290 and done | 11 s | 12, in the second after the backlog |

A few callers kept the node's queue, and the others backed off for a second at a time. We think that those fell so far behind that their keys needed the archive; we did not count look-ups.
A model of a full queue then showed that equal growth is not enough: six callers of twelve still got almost nothing, since a small window is refused whole. Shrinking by a quarter after a refusal brought the worst to a fifth of an even part.
Starting the backoff afresh once a whole trial has got through brought it over half. Those last two were measured only in that model, `busy_callers_get_about_equal_parts_of_a_full_node`.

## Callers stayed on gateways

A diversion lasted 10 to 60 s, and gathering 5 to 10 minutes. A stay now ends when the caller's rate halves, and is no longer than the congestion has lasted. In the simulator, after 8 s at 18 times the load on eight slow nodes,
the backlog is gone in 2 s, and the p99 is back from 19 ms to 4 in 5 s. After 30 s of overload it is 12 ms from the fifth second. The wish was 3 s; a leader counts as swamped for 4.
On real processes we never drove callers onto gateways, and a burst was over in a second without the change. In a long climb callers now try the leaders again at growing intervals, which has **not** been run on many machines.

## Splits broke the tail

At 0.42 of the festival, on 6 nodes and 16 cores, the p99 was 11 to 22 ms up to 400,000 a second while no shard split. Four splits at once took it to 7.7 s, and commits fell by a third.
A copy took 36 records for each transfer. That congested the node, and congestion made the split urgent, at 144.

The runs below split four shards on 4 nodes and 6 cores, at 270,000 a second. That is about what each of festival's nodes carries in its last wave of splits.

| | records for each of inflow; parcels in flight | p99, ms | moving p99 | a split took, s |
| --- | --- | --- | --- | --- |
| before | 12, or 48 when congested; 8 | 1,977 | 2,476 | 2 to 6 |
| congestion makes no split urgent | 2; 8 | 106 | 114 | 4 to 11 |
| the same, with checkpoints at 12 and at 4 | 4; 3 | 214, 198 | 191, 214 | 4 to 9 |
| also an earlier seal, and no pacing of full frames | 3; 8 | 303 | 469 | 4 to 9 |
| the same | 6; 8 | 116 | 176 | 4 to 5 |
| also 4,096 requests in a pass, in place of 1,024 | 4; 8 | 111 | 121 | 6 to 10 |
| **also loans** (the same binary, in the minute before) | 4; 8 | **45** | **61** | 4 to 10 |

Only the first step and the last stand out from the noise. With under 4 records, a copy of a hot merchant never ends, as two scripts showed. The seal, the pacing and the pass were changed on arithmetic and on the nodes' logs:
a busy shard never has as few as 2,560 changes left, a paced caller waits a further round trip, and 1,024 requests in a pass of 20 ms are half of what is offered.

**Loans** cost 3% more CPU. A scoped pool would need no blank shard in the lent one's place, but the event loop would then wait for each thread to wake, even if it could do the work itself.
Leaders' entries are not lent, since each is answered from the shard as it leaves it. So one shard alone gains nothing.

**What is left.** The moving p99 misses 50 ms here. Each change to the copied part is applied again by three receivers, so a split adds about half to its shard's cost until it ends, and it copies all of the remembered history.

## Beside 0.1.0

`pennyrail bench` on 3 nodes, for 3 to 10 s, once each. The new build also has the faster store and the new edge. Only 0.1.0 was built with LTO, which is worth about a tenth.

| | 0.1.0: a second | CPU-s a million | new: a second | CPU-s a million |
| --- | --- | --- | --- | --- |
| 4 clients, batches of 4,096 | 290,000 | 13.5 | 583,000 | 5.4 |
| 16 such clients, which is four times what a node holds | | | 534,000 | 6.6 |
| 4 shards, without loans; with them | | | 498,000; 603,000 | 8.9; 8.7 |
| 256 clients, one transfer each | 49,800 | 40 | 44,800 | 47 |
| one client, one transfer | 684 | 1,220 | 686 | 1,510 |

The CPU meets its target of 0.45 times. The rate is twice that of 0.1.0, and **misses** three times. A lone call was meant to get cheaper, and these runs show it 16 to 24% dearer. We did not find out how much of that is LTO, noise or another change.

## Frames and bundles, as tuned in `7e23de0a`

A frame costs about as much as thirty transfers in it. So while a node owes a caller answers, the caller's next payments and reads for it **linger** until they are half as many as those, or 64, or 3 ms old.
A caller with two unanswered calls or fewer never waits. Any other request, such as a retry, leaves at once and takes them along.

Among a hundred nodes, that alone would leave two or three calls in a frame. So a caller with more than 12 nodes also keeps to 4,000 frames a second, and its nodes take turns. A call waits for its turn
for up to a quarter of a millisecond for each node, and 20 ms at most. A caller that sends fewer frames never waits for one, and nor does a full frame.

To a caller with that many nodes, any slow answer looks like a silence. So it asks early about a leader only while no more than one suspicion a second proves false, and it suspects none
before twice its median latency.

In the node, one token's plain payments and bulk openings for one shard in one turn form a **bundle**, and so do its reads. A bundle is admitted, has its payees looked up, and is proposed and answered as a whole.
A call that needs more is **singled out**, and goes on alone: a payee that another node must confirm, a late key that needs the archive, a payer with an open hold, a moved range or any refusal.
A frame of 1,024 calls or more goes into entries of 1,024, so that its first answers leave while the rest is applied.
The library likewise keeps first attempts in a ring, and gives a call a record and a timer of its own only after a redirect, a refusal, a pause or a silence.

The code is in `crates/routing/src/calls/frames.rs`, `crates/routing/src/calls/first_attempts.rs` and `crates/node/src/payments/bundle.rs`.
