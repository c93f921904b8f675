# Traffic among a hundred leaders

## The problem

On virtual machines of 2 cores with TLS, 32 callers offered a million transfers a second. The commit p99 was 928 ms on 64 machines, and 1,722 ms on 120. A round trip there takes about 2 ms, and a packet costs each side
about 50 µs, since it passes a tunnel in user space. The machines' logs, their packet counts and the code showed these causes.

| cause | how we knew |
| --- | --- |
| Among 128 shards, a caller of 37,000 calls a second counted as thin, and went through one gateway. | It sent 2,200 packets a second, and 13,000 among 64 shards. There the waits of 10 s ended when the ramp passed the limit of 32,000. |
| A direct caller's frames held three calls. | Those 13,000 packets. The ledger took 0.56 of a machine's 1.4 busy cores. |
| Nearly every receipt was a letter, and each turn looked at every waiting queue. | `ReceiptSender::advance` led the profile of the node's own functions. |
| A busy link of the overlay sent for checks, for rounds and for posts, each on its own schedule. | The simulator's counts. |
| A node cached 16 popular payees in a turn, and dropped a backlog. Any rider who was ever paid twice was told to every node. | Reckoned from the load, and not measured. |

[Flow control](../../docs/internals/flow-control.md#frames-and-bundles) and [receipts](../../docs/internals/receipts.md#letters) describe what replaced them.

## Each change alone

The simulator played 64 nodes with 8,000 payments a second each, from 16 callers. It is deterministic, so each row is one run. Counts are for 100 payments. Its machines never stall and were not full, so it shows what
a change costs in waiting, and not what the saved packets gain.

```sh
NODES=64 CALLERS=16 RATE=8000 MILLIS=500 cargo test -p sim --test suite -- --ignored busy_callers --nocapture
```

| | frames of answers | packets to nodes | envelopes | commit p50, p99, ms | settle p50, p99 |
| --- | --- | --- | --- | --- | --- |
| `6de22b9c` | 24 | 37 | 167 | 16.1, 23.8 | 44, 63 |
| without turns for a caller's nodes | **42** | 37 | 182 | 9.6, 15.5 | 38, 55 |
| without lingering answers | 25 | 37 | 167 | 16.1, 23.8 | 44, 62 |
| without gathering receipts | 24 | 34 | **433** | 16.1, 23.8 | 46, 66 |
| with four packets a round for checks | 25 | **56** | 161 | 16.1, 23.8 | 38, 54 |
| without all four | 51 | 58 | 446 | 9.4, 12.8 | 30, 42 |
| `d422e009`: no lingering answers, and a post sends no second packet in a round | 25 | **30** | 170 | 16.1, 23.8 | 46, 66 |

**The price is paid even where packets are cheap.** A busy caller's commits take 6 ms longer among 64 nodes, and settling 10 ms more than that.
With 2,500 single calls a second, a node among 128 sends other nodes 2,264 packets a second, against 3,428 without those changes and about 2,200 among 8. Its median to settle rises from 22 ms to 33, and
while merchants are still being learned the commit p99 rises from 10.6 to 17.4.

The limits on gateways, the agenda of queues and the changes to popular payees were not measured alone. Nor was the copying of a giver's cache, beyond a test in which the new shard makes no check.

**One full machine shows nothing.** 32 processes filled 8 cores at 100,000 a second, with and without the three changes in bold that `6de22b9c` has, in turn.

| | TCP segments, millions | commit p99, ms |
| --- | --- | --- |
| without | 1.81, 1.48, 1.51 | 69, 82, 98 |
| with | 1.54, 1.45, 1.72 | 87, 91, 63 |

We think that its long turns gather as much by themselves.

## On separate machines

One run each, with every answer checked. The later build, `b922ef72`, has other work in it too, and ran on another set of machines.

| a million a second | before: commit p50, p99 | after | settle p99, before and after |
| --- | --- | --- | --- |
| 64 machines, 64 shards | 53, 928 | **22, 84** | 1,193; 178 |
| 120 machines, 128 shards | 316, 1,722 | **23, 65** | 2,296; 136 |

## Thin callers

That build did nothing for 3,200 callers of 100 single calls a second on 128 machines. The median was 27 ms, and a healthy caller's p99 137 to 185, where ledgers of 8 had 10 and 32.
The median machine was 1.36 cores busy and its host took 0.19 more, against 1.2 and 0.03 as ledgers of 8. It sent only 8% more packets.

One callers' machine fell 18 s behind while it sent twice the packets of the others. A thin caller has one call at a node at a time, so any answer that took 40 ms looked like a silence, and it asked a follower.
`03b0b4e8` limits such inquiries for a caller with many nodes. That they were the extra packets is our reading of the code.

Two controls on 128 machines followed, with `c5dc5731`. These are one caller's figures, from runs that have **no verdict**. With nothing crossing shards, the p99 was 34 to 48 ms. With receipts but next to no payee checks
it was 43 to 51, and the median ledger of 8 had had 32. So receipts cost little, and checks are probably the rest: two or three for each of 64,000 merchants are over 1% of a run's payments.
**The target of 1.5 times the control has not been shown.**

## What lost, and wrong guesses

- **Answers that linger** (`fddebaa9`, removed by `f553a908`). A payment that needs a check is answered in a frame of its own, so we held such answers while their caller was owed three times as many.
  Without turns that saved a sixth of the frames, and with them one in 25: the stray answer comes when nothing else is owed. Holding it regardless would delay the very payments that make the p99.
- **Checks once a round, in any cluster.** Among 12 nodes a round is 9 ms, and the p99 of `short-rush.toml`'s plateau went from 9 ms to 18. Only a cluster that forwards does so.
- **Direct checks** up to some size were not built. They had [gained nothing before](../measurements/many-small-machines.md#what-is-left-of-the-tail-on-64-machines), and need a connection for each pair of nodes.
- **Telling every node of an empty account at its first question** would nearly halve the merchants' checks in our drills, whose merchants begin empty. We did not build it, since it would gain a real ledger little.
- **Pacing** was suspected of taking hiccups for congestion. It is unchanged.
