# A cheaper engine

**The problem.** A batched transfer cost 12 CPU-seconds a million over three replicas, and one shard sustained 227,000 a second with its archive far behind.
Applying was 55% of that. A prototype with fixed-width rows, two flat indexes and one log of history applied, archived and forgot a transfer in 340 ns, where the ledger took 2,410.
With history filed by bucket, as the ledger files it, the prototype took 760.

**The roofline.** A miss takes 260 ns alone on our virtual machines, and 9 to 20 ns among dozens that overlap. A transfer needs about 11 cache lines when it is paid and 14 on its way out, which is about 300 ns.
The digests that format 3 fixes take 800 instructions more.

## What we chose: the same bytes, and cheaper visits

A profile showed that the layouts were not what cost. A transfer between two *cached* accounts took 700 ns. Each account was found three times, and decoded again to be changed. Each of its numbers had its own checks of
bounds and overflow, and comparing a line's twelve tags took 35 instructions. `Archived`, `Forget` and the leader's walks waited for one bucket after another, with eight transfers in each. Openings and a parcel's changes were not prefetched at all.

So no stored or sent byte changed, and there is no second engine and no conversion.

- A batch finds each account once. Prefetching leaves a guess at its slot, which the command checks and uses. A tag that matches twice, or lies in the next line, is prefetched too.
- A bucket's busy fields are its first four cache lines, where they were spread over eleven. The hash's secret moved to the store.
- A row of accounts is read through one window, with all offsets from one multiplication, and a change writes only its own columns. Tags are compared by SIMD (`wide`).
- `Archived`, `Forget` and collecting read 16 buckets ahead. A bookmark says where a bucket's unarchived records start.
- A record has its account's slot beside it.

`cargo run --release -p ledger --example measure`: 5 million accounts, entries of 32 transfers, Zipf payees, 4 million remembered records. In ns, on one core of a crowded machine, where
runs of the same program differed by up to 60%. The two columns are from a quiet moment, with random ids, before records had their slots.

| | `7ef9068b` | after |
| --- | --- | --- |
| paying | 1,161 | 390 |
| `Archived` | 697 | 186 |
| `Forget` | 590 | 222 |
| **a replica's sum** | **2,448** | **798** |
| the leader's collecting, and its walk for forgetting | 718 | 213 |
| an incoming receipt | 503 | 135 |
| opening an account | 1,297 | 207 |

Those changes were made and measured together. These were measured one at a time, each against the paying of the same run, which it leaves alone:

| change | gain | price |
| --- | --- | --- |
| a record keeps its slot | `Archived` 22%, `Forget` 16%, collecting 17%: 9% of a replica's sum | 3 bytes a record. Packing a parcel is about a fifth slower, and importing a tenth, since a run is no longer one `memcpy`. |
| 64 rows a bucket in each write and each pass, for 16 | `Archived` 28%, `Forget` 15% | about 100 MB of collected rows on the leader of a shard with all 16,384 buckets |
| a parcel's changes are prefetched, 64 at a time | importing them takes a third of the time: 1,917 to about 620 ns for each transfer of the giver | none |

The last also shortens a moving payer's wait, since the closing parcel is all changes. A seal packs the same bytes as before.
A shard of 1,024 buckets, which also sends and credits receipts, gains less, because its buckets were in the cache already: 2,058 ns in one run, against 804, 1,202 and 1,418 in three beside it.

**Memory.** Accounts get floors a minute into a rush, and every chunk then moved to the allocator's next size. A page of the old size was free only once its last chunk had left. A chunk that has been archived now leaves
room for floors. With 10 million accounts and 4 million records, and no memory given back, the process grew by 988 MiB at `7ef9068b`, 1,026 with slots in records, and 946 with that room.

**How we know that nothing else changed.** `crates/ledger/tests/rules/transcripts.rs` folds every result, digest, parcel, slice, collected row and statement of a long random stream into one number. Built against the old store and the new,
it agreed for 3,000 seeds, and for 2,488 more in which a sixth of the parcels were damaged. Six numbers from `7ef9068b` itself are kept in the test. `bench/rolling-upgrade` from `7ef9068b` passed, with 52 handoffs.

## Archiving was the real limit

With the ledger three times as fast, the bench still left the archive 40 s behind after 20 s, while the leader's loop was half idle. A step handled at most 10,240 records, and a congested node has a slot every 8 ms. Collecting a file,
writing it and naming it came one after another, which makes 215,000 transfers a second however fast the ledger is.

Now each new record pays for four to be collected or named and two to be forgotten, in the same turn. Slots only work off a backlog that is not growing. And one write carries up to eight files with different buckets, which are encoded and uploaded side by side.

- *Several writes at once* would store marks out of order, which the archive's code assumes never happens. One write with one mark needs no new argument.
- *Collecting the next write during this one* works out no better: a cycle takes about 3.7 times a write, against 2, because a bucket must still wait for its own last file. That is arithmetic, and was not built.
- **What failed.** At first each small step became its own command. Commands that wait count against a node's open requests, so with a slow disk they crowded out three quarters of the payments. The script `flood-meets-a-merge` caught it. Steps are now joined.
- A pass that waited for a larger excess before forgetting overshot a small node's limit. It now starts as early as before, and forgets a little more.

## Whole nodes

`pennyrail bench --nodes 3 --clients 4 --batch 4096 --accounts 5000000`, on 8 cores with the folders in memory, built without LTO. The machine's other cores were full, which slows the ledger by about half. One run each.
The later build also has other work on batches.

| | a second | CPU-s a million | the archive | opening and funding |
| --- | --- | --- | --- | --- |
| before, for 20 s | 246,000 | 14.8 | about 30 s behind | 33 s |
| after, for 20 s, straight afterwards | 421,000 | 7.0 | keeps up | 21 s |
| after, for 120 s | 394,000 | 7.2 | keeps up | 20 s |

The archive's lag is inferred from how long each run took to end. **The aims were three times the rate and 0.45 times the CPU, and these runs miss both**, at 1.7 and 0.47 times. A quiet machine has not been measured.
The ledger is still about three fifths of the CPU, and the Parquet encoder a sixth. The leader's loop is 80% busy: the four requests move in step, so it rests while they are answered and replicated.
Opening is bound by the leader's work for each call, which is over half of its loop and is outside the ledger.

These nodes have 41 GB each, so a shard remembers 15 million records where it remembered 4, and the three take 5.0 GB where they took 2.7.

## Not built

**Fixed-width rows.** An account of 56 bytes would add 3.5 GB to three replicas of 40 million, and a record of 112 bytes 3 GB to their rush. A record of 64 bytes needs a second form for large numbers, old keys and unknown payers, so a caller could double a node's memory.
Counting instructions, narrow accounts now cost about 25 ns a transfer more than fixed ones would, and packed records 20. And both are the bytes that a parcel carries.

**Flat indexes.** Once misses overlap, one more level costs one more line, and a payment reads its bucket anyway. With an index in each bucket, an import stays in the cache and a discard touches nothing.

**One log of history in segments.** `Archived` and `Forget` together now take 270 to 320 ns, where the prototype's take 90. With collecting, the log would save about 0.8 CPU-seconds a million, which is a sixth of what is left at most. For that it needs
a second engine until a logged conversion, and a reader of the first for ever; names of files that survive restores and rollbacks; a new basis for `Absence`, where a mistake pays twice; and 47% more bytes in a split. A shard that is short of CPU can split, so we left it.

**Lazy digests** would save about a sixth of the instructions. But a digest worked out as a copy is packed would no longer notice memory that had been damaged before.

[bulk-and-pages.md](bulk-and-pages.md) has the next round.

## Applying on other cores, as tuned in `7e23de0a`

Applying entries is most of a busy event loop's work. When a turn has entries for several replicas, it **lends** each follower's shard to another thread, with its entries if they come to 16 KiB, and serves its leaders meanwhile.
Every loan comes back within the turn, and the event loop applies one itself if no thread has begun it. A node has two such threads fewer than it has cores, and four at most. They end after an idle second.

The code is in `crates/node/src/replica/loan.rs` and `crates/server/src/appliers.rs`.
