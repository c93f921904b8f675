# Against PostgreSQL, and the cost of a batched transfer

**The problem.** Our figures had no peer beside them. [`bench/`](../../bench/README.md) now runs the same work on PostgreSQL 15.18
and on Pennyrail: 14 cores shared with the load, a million accounts, 20 s, fsync on, and every answer checked.

| aim | measured | |
| --- | --- | --- |
| one transfer a request: a sixth of its CPU | a tenth to a twelfth | met |
| 300 hot merchants: 25 times its rate | 27 to 34 times | met |
| batched: a million a second | 616,000 to 624,000; [later](#a-second-round), on a faster machine, 1,028,000 to 1,159,000 | met there, narrowly |
| batched: 5 CPU-seconds a million | 22 to 23; later, on that machine, 10.8 to 12.0 | **missed by a factor of 2.2 to 2.4** |

## The runs

`bench/compare uniform`, `hot` and `batched` at `b930969`, three times in turn with fresh seeds, on a virtual machine (AMD EPYC,
family 25) that ran nothing else. All replicas shared its one disk. Every run passed its checks.

| | | transfers a second | p99 of a request, ms | servers' CPU-s a million |
| --- | --- | --- | --- | --- |
| uniform | PostgreSQL | 19,413; 18,573; 19,158 | 15, 16, 15 | 526, 549, 531 |
| | Pennyrail | 61,337; 59,745; 50,623 | 25, 25, 28 | 44, 44, 52 |
| hot | PostgreSQL | 4,545; 3,762; 3,488 | 33, 41, 42 | 672, 824, 899 |
| | Pennyrail | 124,310; 116,059; 120,082 | 15, 16, 15 | 48, 52, 51 |
| batched | PostgreSQL | 120,053; 103,960; 124,519 | 49, 54, 47 | 91, 107, 89 |
| | Pennyrail | 619,258; 624,098; 615,674 | 143, 150, 142 | 23, 22, 23 |
| | Pennyrail before this work (`d2c0840`) | 351,998; 340,742; 349,608 | 274, 247, 260 | 28, 27, 26 |

- The waits are not comparable: Pennyrail has far more transfers open at once.
- `uniform` is about CPU, so it uses one shard. Neither side's settings were tuned for it.
- The last row stops counting CPU at the last credit, and the others only when all is archived. It also lacks link-time optimisation,
  and whatever else changed in between.
- **The machine matters.** On a Xeon, an earlier trial of PostgreSQL took 240 CPU-seconds a million and did 7,000 a second on
  hot merchants. Set against *those* figures, which is not side by side, both of the first two aims would be missed.
- Twenty seconds do not show that the archive keeps up with the batched rate for ever.

## Choosing each side's settings

One run each of 5 to 10 s, at `d5bb9bc`, on another virtual machine of that make. It was faster for both.

| Pennyrail | nodes, shards | transfers a second | CPU-s a million |
| --- | --- | --- | --- |
| 16 clients of 4,096 | **12, 4** | 951,005 | 15.7 |
| 16 of 2,048 | 8, 8 | 650,409 | 19.2 |
| 32 of 2,048 | 8, 8 | 628,224 | 17.4 |
| the same, with link-time optimisation | 8, 8 | 703,123 | 15.5 |
| 32 of 2,048 | 24, 8 | 771,145 | 19.1 |
| 32 of 2,048 | 12, 16 | 713,102 | 19.0 |
| 32 of 2,048, under a profiler | 16, 16 | 602,456 | 21.9 |
| hot, 1,024 clients | 3, 1 | 91,093 | 33.9 |
| hot, 2,048 clients | 3, 2 | 129,535 | 35.8 |
| hot, 1,024 clients | **4, 4** | 157,507 | 39.1 |

| PostgreSQL | transfers a second | CPU-s a million |
| --- | --- | --- |
| **16 clients of 100**; 32 of 100; 8 of 300; 4 of 1,000 | 150,210; 142,820; 82,014; 39,010 | 68, 77, 58, 46 |
| hot, with **16**, 32 and 64 clients | 5,066; 4,757; 4,590 | 544, 668, 881 |
| uniform, with **128** | 27,245 | 366 |

Its large batches wait for each other's row locks. We did not find how much of our fall from 951,000 to 620,000 is the
machine (PostgreSQL fell by a quarter), and how much is the longer run, in which shards fill up and start to forget.

## What made batches faster

These were measured on a crowded machine, so only roughly.

| change | |
| --- | --- |
| prefetch one level of memory at a time (`54b8a6e`) | a debit went from 1.0 to 0.6 µs on one core, and a credit from 0.55 to 0.3 |
| sort an archive file by key alone (`44578d5`) | from 1.8 to 1.3 µs a transfer |
| check a turn's payees together (`5320691`); receipts in pages (`030e322`) | each was 3 or 4% of a profile; not measured alone |
| prefetch for archiving and forgetting | **no gain**, and dropped: they read one bucket at a time already |
| leave the archive's packed columns uncompressed | under a tenth of the writing, and dropped |

## A second round

`9971ea3` and `990508c` in turn, three times, on 14 EPYC cores that ran nothing else: 16 clients of 4,096, 20 s, fresh seeds. Every run passed its checks.

| | nodes, shards | transfers a second | p99 of a request, ms | servers' CPU-s a million | servers' memory, MB |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL | | 103,096; 151,294; 160,352 | 117, 38, 37 | 62, 67, 61 | |
| `9971ea3` | 12, 4 | 889,970; 870,562; 924,261 | 108, 103, 104 | 13.9, 13.5, 12.6 | 10,267; 10,370; 10,293 |
| `990508c` | 12, 4 | 963,311; 1,037,920; 1,053,861 | 100, 93, 91 | 11.9, 10.7, 10.5 | 7,016; 7,024; 6,953 |
| `990508c` | **24, 8** | 1,041,937; 1,027,746; 1,159,001 | 108, 97, 91 | 12.0, 12.0, 10.8 | 12,177; 12,337; 12,422 |

By the medians, the same layout is 17% faster, on 21% less CPU and 32% less memory. **So most of the way from 620,000 is the machine, and not this work.**
`9971ea3` was not run with 24 nodes. Other changes lie between the two commits, those to payees and links among them. And 20 s end at about the first
checkpoint, so a longer run would be slower. The memory is that at the end of each run, which was then printed as the peak. The true peak may have been higher.

We chose the layout by one run each of 14 s, at `215d88d`. With four shards the leaders' threads seem to be the limit: two to four cores stay idle.

| nodes, shards | clients, batch | transfers a second | CPU-s a million |
| --- | --- | --- | --- |
| 6, 2 | 16 of 1,024 | 498,414 | 10.3 |
| 4, 4 | 16 of 2,048 | 642,306 | **8.6** |
| 6, 4 | 32 of 1,024 | 736,351 | 9.8 |
| 12, 4 | 16 of 1,024; of 2,048, twice; of 4,096 | 830,432; 884,869 and 929,236; 1,007,841 | 11.0; 10.9 and 11.4; 12.3 |
| 8, 8 | 16 of 4,096 | 957,704 | 11.0 |
| 12, 8 | 16 of 2,048 | 900,411 | 12.5 |
| 24, 8 | 16 of 4,096 | **1,058,545** | 11.7 |

The changes were measured on a crowded Xeon, as one thread's CPU time with both versions running side by side or in turn. "The ledger" is one of four
shards at its limit of history, doing all that its leader's would, encoding included.

| change | |
| --- | --- |
| [records in the bytes that they need](../decisions/store.md#smaller-records), and prefetching for a span (`870cbb9`) | the ledger went from 1.99 to 1.79 µs a transfer, and from 578 to 292 MB |
| an editor, which finds an account once and builds a `Change` only for a copy (`f71cdb1`) | from 11,400 to 9,400 instructions, and about 1.7 to 1.5 µs |
| fetch a page of history before walking it (`2f3e855`) | marking as archived went from 0.23 to 0.20 µs |
| the archive's ids as whole pages, at zstd's level 2, and nothing else compressed (`2b5a85b`) | from 1.28 to 0.84 µs a transfer, and from 97.6 to 98.6 bytes. Level 1 took 100.7 |
| one timer for the calls of an instant (`4e0ecaf`); requests and commands of half the size (`215d88d`) | the tree of timers was 2% of a profile and `memmove` 6%, which fell to about 4%; not timed alone |
| inlining the store by force; encoding into a slice; prefetching 256 at a time | no gain, 0.02 µs, and a loss: all dropped |
| 64 buckets for 16,384 | an eighth less, and dropped: it would bound the number of shards |

**Our wrong guess** was that the ledger only waits for memory. With so few accounts that all were cached, it still took three quarters as long.

## What stands in the way

The ledger alone takes about 1.2 µs on each of three replicas: 0.6 to debit and credit, 0.2 to mark the two entries as archived, 0.25 to forget them, and the rest
to decode and to drop the receipt. Collecting rows and writing Parquet add 1.0. **So the aim of 5 is nearly spent before a byte is sent.** The rest is flat: the leader's
handling of each request, checking payees, carrying receipts, the kernel, and clearing fresh memory as history grows. The clients, which are not in that figure,
take about a sixth of the machine, since a batch is still thousands of calls that are each retried alone.

The cause is the layout. Each of a transfer's two entries is filed under its own account's bucket, and every replica visits the two accounts five times in all.
That is what lets a handoff move a range by moving buckets, and the wait during a handoff is the number that we chose. One
log of history for each shard, archived and dropped in whole pieces, would be far cheaper here, and a split would have to sift it.
We have not built that, nor a request that stays one batch from the client to the log.
