# Opening in bulk, the archive's encoder, and what is left of a payment's cost

**The problem.** A load opened and funded 400,000 accounts a second on 32 cores, and only 240,000 to 370,000 on 64 to 120 machines. One shard made 383,000 transfers a second
at 7.5 CPU-seconds a million, where the aims are three times the rate of `7ef9068b` (202,000) and 0.45 times its CPU (14.4).

All figures are from a virtual machine with a load average of 90 to 180, with the folders in memory. Whole nodes were built without LTO. Like runs differed by up to 30%, so only runs side by side or in turn compare.
No stored or sent format changed.

## Opening in bulk

Three things were slow. An opening took the path of a single request at both ends. So did each funding in the node, since its key is dated before 2005, and every late key left its bundle.
And a chunk of fundings spanned all shards: among 120 it made frames of eight calls, and waited for the slowest shard.

Openings now join bundles, and a late key leaves its bundle only if it needs the archive. Applying checks that again, so nothing rests on the bundle's check.
A floor belongs to one payer, so keys need rise only for each distributor. A chunk is therefore one distributor's, and each leader has its own window.

| 4 million accounts, 2 shards, 6 nodes on 8 cores | seconds, in turn | thousands a second |
| --- | --- | --- |
| before | 13.3, 12.5, 12.7 | 315 |
| bundles and windows, measured together | 7.7, 7.7, 7.8 | 520 |

On 64 machines, one run of `b922ef72` opened **1,080,000** a second. **Two shards miss the million.** Their leaders' loops are the limit, at 0.8 µs for an opening and 1.9 for a funding.
The change feed's record of an opening is about 0.1 µs on each replica and 0.5 to archive, by the profile.

**Not built: one command that opens and funds a chunk with one debit.** It would need about a quarter of the leader's time, by arithmetic. But its credits would have no debits of their own, and salvage,
the checkers and the resumption of a load all pair the two.

**Over HTTP**, eight Python threads opened 300,000 accounts in 1.0 s, once, on two cores that also ran the nodes. The answer does not say which accounts are new. That would take a probe for each, and a bucket remembers only 32 openers.

## The encoder

The `parquet` library took a value at a time, and counted a reference for each text. Each of 17 columns walked the rows again. The output was copied each time that it doubled.
`archive::pages` now makes the same encodings from one pass, and a counting sort orders the rows. The library still writes the headers and the footer, and reads everything.

| side by side on two cores | the archive's threads, ns a row |
| --- | --- |
| before | 765, 719, 704 |
| after | 524, 446, 463 |

We had expected a third of the old cost, and got two thirds. What is left is zstd (35%), the sort, the gathering, the filter and the kernel (a tenth each).
DuckDB and pyarrow read the same from a wallet drill's 211 files, and those are 3% smaller. Zstd stays, since `7ef9068b` reads ids in no other form, and a lower level breaks the bound of 100 bytes a transfer.

## Large frames

With four callers of 4,096, the leader rested for a quarter of its time. A replica reads, writes and sends nothing while it applies an entry, so each hop of a request waited for a turn of 6 to 8 ms.

| one run each | the leader's loop, % busy |
| --- | --- |
| as it was | 77, 79 |
| a congested node reads requests while two entries are unapplied | 80 |
| twice as many open requests | 78 |
| entries of 1,024 commands | 92 |

Our guess had been the first two. Shorter entries for everybody could starve a shard on a node with long turns, since a turn applies one large entry. So only a frame of 1,024 calls or more is cut.

| in turn, 3.5 s each | traffic, MB/s, which follows the rate | % busy |
| --- | --- | --- |
| whole frames | 84, 59, 55 | 75, 69, 64 |
| cut | 93, 60, 74 | 92, 72, 91 |

## The ledger

`cargo run --release -p ledger --example measure`, with LTO, old and new at once on one core, in ns of the thread's CPU time. Their final digests agree.

| | | before | after |
| --- | --- | --- | --- |
| `5000000 4096 counted` | paying | 889, 863, 808 | 816, 864, 743 |
| | `Forget` | 334, 333, 321 | 333, 337, 299 |
| `40000000 128 random 4`, like one of the festival's 16 shards | paying | 499, 507, 446 | 444, 429, 377 |
| | delivering | 217, 224, 190 | 212, 204, 170 |
| | acknowledging | 41, 40, 35 | 27, 25, 22 |
| | `Forget` | 248, 239, 216 | 233, 219, 203 |

The first load has no receipts, so its paying shows what a bucket's pointer, digest and feed time gain by sharing a cache line: 5%. The second adds the outbox's changes. A receipt took an atomic instruction, which waits for the
payment's stores, and is now dropped a page at a time. `Forget` prefetches a second line of the index and seeks pages from the ends, for 2 to 7%. `Archived` gained 2 to 4%, which is within the noise.

A leader also keeps the commands that it proposes. Decoding them was 1.7% of the nodes' CPU in `small-festival`. That gain was not timed.

**What gained nothing.** Compiling for x86-64-v3 gave 613 and 757 ns for paying, against 533 and 795. Spreading the prefetches between payments, in a C model with 12 misses and 85 ns of work, took 171 ns against 162 for phases.

## All together

`pennyrail bench --nodes 3 --clients 4 --batch 4096 --accounts 5000000 --duration 30s`, once, with both clusters on the same 8 cores. Only `7ef9068b` had LTO.

| | a second | CPU-s a million | the archive | opening and funding |
| --- | --- | --- | --- | --- |
| `7ef9068b` | 212,000 | 15.7 | | 39 s |
| after | 353,000 | 8.8 | 1.0 s behind | 18 s |

**That misses both aims, at 1.7 and 0.56 times**, and is no better than the longer run on more cores that we began from. So the gains above have not been shown in the whole benchmark. It has not been run for 120 s, nor on a quiet machine.
The load on two shards took 7.0, 7.2 and 6.8 s, which is 570,000 a second.

## What is left

A payment runs about 2,500 instructions on each replica, with no hot spot: digests, packing and prefetching are a fifth or less each. It also touches eleven pages, and the profile shows 15 to 45 ns at the first prefetch of each,
which we put down to the TLB. The roofline in [engine.md](engine.md) counted cache lines at 9 to 20 ns, and was too low for this machine.

At the peak of `small-festival --tls`, before these changes, the nodes' CPU went to:

| | % |
| --- | --- |
| applying: paying 16, delivering 6, `Archived` 2, acknowledging 2 | 27 |
| clients' sockets, TLS and frames | 17 |
| peers' sockets, TLS and packets | 13 |
| the archive | 7 |
| snapshots | 6 |
| the log | 6 |
| decoding entries | 4 |
| sending receipts; proposing; payees; answering | 2 each |

So the festival gains about 7% from all of the above, by adding up the parts. It was not timed whole.

**Not built: applying one shard's entry on several threads**, each with a range of buckets. By the profile it would give 1.75 times the rate for a tenth more CPU. Payments depend on each other's order,
so it needs a pass that proves a batch independent, which repeats the rules of payment. A shard that is short of a core can split.

## Bulk loads, as tuned in `7e23de0a`

`pennyrail load` opens its accounts in the order of their keys, and funds them by distributor. So a chunk of 1,024 goes to one leader in one frame, and touches few of its buckets.
Each leader has its own window of up to 12 chunks, and the load reads the routes again as it goes. Up to 12 threads send the chunks. Beyond 64 shards, a distributor pays into several, by receipts.
A load pauses while any shard has used an eighth of its archive budget. The code is in `crates/client/src/bulk/windows.rs`.
