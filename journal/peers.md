# Against PostgreSQL, and the cost of a batched transfer

**The problem.** Our figures had no peer beside them. [`bench/`](../bench/README.md) now runs the same work on PostgreSQL 15.18
and on Pennyrail: 14 cores shared with the load, a million accounts, 20 s, fsync on, and every answer checked.

| aim | measured | |
| --- | --- | --- |
| one transfer a request: a sixth of its CPU | a tenth to a twelfth | met |
| 300 hot merchants: 25 times its rate | 27 to 34 times | met |
| batched: a million a second | 616,000 to 624,000 | **missed by 38%** |
| batched: 5 CPU-seconds a million | 22 to 23 | **missed by a factor of 4.5** |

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

## What stands in the way

On one core of the Xeon, the ledger alone takes 1.75 µs for a transfer between shards: 0.6 to debit, 0.3 to credit, 0.05 to drop the receipt, 0.4 to gather
and mark it as archived, and 0.4 to forget it. Nearly all of that is done on each of three replicas. **So the aim of 5 is spent before
a byte is sent.** Writing Parquet adds 1.3. An eighth of the machine's time went on clearing fresh memory as history grew, and
another eighth on the clients. No other function took 4%.

The cause is the layout. Each of a transfer's two entries is filed under its own account's bucket, and visited there four times.
That is what lets a handoff move a range by moving buckets, and the wait during a handoff is the number that we chose. One
log of history for each shard, archived and dropped in whole pieces, would be far cheaper here, and a split would have to sift it.
We have not built that.
