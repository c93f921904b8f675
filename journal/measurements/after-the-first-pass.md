# Full-size runs after the first pass over the request path and the engine

Times are in ms. A run whose host kept its cores waiting for over 60 s counts for no target.

## The short rush

In turn, on 32 EPYC cores that ran nothing else. All six passed, with 14 or 15 splits and 8 to 10 merges.

| build | the host's delay, s | commit p50, p99 | moving p99 | settle p99 | longest gap | generator's lag, p99 | nodes' CPU, s | memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `7ef9068b` | 26 | 4.3, 10 | 14 | 26 | 19 | 1.0 | 1,374 | 12,333 |
| `828568b8` | 3 | 4.6, 31 | 44 | 59 | 98 | 0.4 | 1,156 | 13,818 |
| `7ef9068b` | 856 | 4.5, 280 | 31 | 484 | 63 | 50 | 1,312 | 12,332 |
| `828568b8` | 65 | 4.8, 11 | 19 | 27 | 57 | 0.9 | 1,204 | 13,687 |
| `7ef9068b` | 395 | 8.7, 413 | 651 | 709 | 184 | 4.4 | 1,290 | 12,596 |
| `828568b8` | 47 | 5.0, 12 | 34 | 28 | 50 | 0.9 | 1,204 | 13,622 |

CPU is 0.92 times by the medians, and memory 1.11 times. **The one quiet run of `7ef9068b` beats all three new ones for moving payers, so the main job's number has probably got worse.**
The new nodes put nearly all of their slow moments down to the log's writes and syncs: 206, 19 and 54 of them, in the same order as the moving p99. [The tail of `f6b33bc0`](../verification/checks-of-format-4.md#the-short-rush) may be the same thing.
Opening ran at 396,000 to 401,000 accounts a second.

## One run each of `d0efe2d1`

These ran on the development machine, of 32 virtual cores, whose host's delay is not known.

**`production-rush --tls --http --client-cores 22-31`** passed. Its commit p50 was 26 and p99 647, the moving p99 614, and the settle p99 849. 23,269 in a million took over 300. The nodes took 1,843 s and 14,108 MB.
From 34 to 41 s the p99 was 1 to 3 s, for a reason that was not traced. On the plateau it was 100 to 330, with the generator's lag at a p99 of 191. At 107 µs an operation for the nodes and 45 for the generator, the machine is full.
[An earlier build](production-rush-and-festival.md) had a moving p99 of 95 on a better machine.

**`festival --tls --client-cores 24-31`** answered all 109 million operations, with a commit p99 of 137, a moving p99 of 235, and a settle p99 of 225. The generator's lag had a p99 of 3.
Once it had 16 shards, it carried the million a second for 55 s with a p99 of 22 to 49 in all seconds but two. The tail is from 58 to 65 s, where the load reached its peak.
**The run failed: after the load, its 49 GB of disk were full, and 11 of its 12 nodes stopped.** So the final balances were not read. No merge had finished.

**`thousand-on-one-light --client-cores 28-31`**, with its folders in memory, has 1,000 nodes and half the load of `thousand-on-one`. It made 232 splits and 275 merges, and every promise about money held for its 201,221 transfers.
**It failed, with 679 stalls of over 2 s**, the longest of 33 s after the power cut, and 45 of 66 audits went unanswered. The nodes took 36.7 GB. Compilers and another check used some of its cores.

**`bench --nodes 3 --clients 4 --batch 4096 --accounts 5000000 --duration 120s`**, on 10 cores each at the same time, while the others were busy: 383,000 a second at 7.5 CPU-seconds a million, against 202,000 at 14.4 for `7ef9068b`.

**`bench/packages/run`**, on 10 cores, with 64 and 1,024 callers: asyncio 18,812 and 37,950 a second, Python's threads 3,386 and 4,278, and Node.js 26,992 and 78,503.

## What is left to do

[The second pass](after-the-second-pass.md#what-is-left-to-do) has a later list.

1. Wrong answers about time: [179](../bugs/179-a-capture-after-clocks-leap.md), and the dates in the known issues. Seeds 8801990 and 8700139 (`fence`) were stuck on what is left of bug 175.
2. The log's slow syncs in the rush, and its memory.
3. The cost of a single call over TLS, in the nodes and in the generator. Until it falls, 32 cores cannot show the ledger's own tail.
4. The festival's last splits, its merges and its disk. Opening in bulk, a cheaper encoder for the archive and fewer archive files were not begun.
5. Starved nodes call themselves slow and hand their leads round, which [the outside check](../verification/independent-check-zones.md) also saw. A quiet node takes 0.046 of a core. A rebooted node is still copied afresh.
6. `own-rush`, `zone-out`, `reclaimed` and `peak-failover` at full size; `floods`; all the planted bugs; and [the tests that became weaker](../verification/test-changes.md). At least seven scripts pass only by their seed.
