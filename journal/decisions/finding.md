# Finding things

**Decision.** A search scans each shard's unarchived records, and then asks an index that is derived from the files and kept in the archive. A past balance is found by undoing the entries since. Labels have a map and a version of their own.

## The problem

A trial as a new user needed DuckDB to find a payment whose payer was unknown, and 61 s of the feed for the balances at midnight. Nothing listed accounts, holds or rejections.
The target was a second among a billion payments, beside a store with a median of 25 ms, with no step added to a plain payment.

## Searches

A billion payments are 14 hours at 20,000 a second: 80,000 files in 16 shards. At 300 a second they are 330,000 files. A second allows some 30 requests in a row, or a few hundred side by side.

| option | requests and bytes for one search | verdict |
| --- | --- | --- |
| A filter in every file | 80,000 files, 3 requests each; 1.25 GB of filters | Minutes. |
| The buckets' catalogues, by the key's date | Each of 16,384 buckets has its own tree, and sparse buckets fold in different files: up to 16,384 × depth requests | No use for references either. |
| List the day's folder | 140 pages in a row for a day of 16 shards, and names are random | Too slow, and has no times. |
| An index in the shards' state | 2 requests for each run | Every merge would be a command, and every handoff and salvage would have to carry it. A payment with a reference would gain a second shard. |
| **A derived tree of sorted runs in the archive** | below | Chosen. It changes no shard, and reads old files like new ones. |

Only the last was built. The others were ruled out by this arithmetic.

The index maps a *term* to the files that have it. A reference is a term, and so is a payer with a rejection. A key is not: its **second** is. So a file of plain payments adds about 11 entries, however many payments it has.
Within a file, three bytes for each key or reference say which row group to read.

| step | requests | in a row | bytes |
| --- | --- | --- | --- |
| list the files that are in no run yet | 1 | 1 | 2 KB |
| their terms; beside that, list and read the state | up to 8 + 2 | 2 | 200 KB at a billion references |
| each run's list of pages, and one page | 2 × about 28, and 2 × 49 at worst, 32 at once | 2 to 8 | 24 KB a run |
| each candidate's size, index and fingerprints | 3 for a reference; 3 × 1 or 2 for each shard for a key, 16 at once | 3 to 12 | 64 KB + 3 bytes a key |
| the row group | 1 | 1 | 200 KB |

That is 9 to 24 requests in a row with nothing cached. The runs number the sum of the octal digits of the entries, so they grow with the logarithm of the ledger.

**A billion was not measured.** `examples/time_search.rs` made 40 searches of each kind beside the slow store, with a reference on every payment. It was a debug build on three shared cores. Each cell is the median, the worst, and the requests, with nothing cached.

| payments | by key | by reference | an unused reference |
| --- | --- | --- | --- |
| 200,000 in 1 shard | 300 ms, 918 ms, 8 | 264 ms, 524 ms, 8 | 113 ms, 506 ms, 4 |
| 30 million in 16 shards | 531 ms, 846 ms, 72 | 411 ms, 673 ms, 27 | 276 ms, 515 ms, 23 |

The larger index had 258 MB beside 1,266 MB of history. Keeping it took 327 s for 1,500 s of payments.

### What it costs

- **3 bytes** for each key and reference in a file, which takes a transfer from 99.8 bytes to 102.8. Without them a search reads the whole of each candidate, up to 13 MB. Files of format 5 are read so.
  The existing Bloom filters cannot serve, since they hash the payer too.
- **Three more requests for each file**: the write of its terms, its confirmation, and a listing. They follow the file, or the index could name a file that never was. No payment waits for them.
- Each reference is written about six times in all, by the node that leads the first shard. That one node is the limit if every payment of a very large cluster has a reference. Searches then slow down, and stay right.

### Wrong guesses

- The first version trusted a listing to show a new object. The fault model allows it 3 s, and a search in that time would have said "not found". A writer now waits until its terms are listed.
- Confirming each hit by an ordinary look-up would have dealt with the lost records in an ancestor's files, but takes three requests for each level of a catalogue. The indexer reads only the files under `origin-links` instead. That was not enough after a salvage ([1350](../bugs/1350-a-search-shows-a-lost-payment.md)).
- An answer that is kept for a retry could have been given to another caller's search, which began later. So each search has a nonce.

### What is left

- A key's search reads a file or two of every shard, 16 requests at once. By the arithmetic it passes a second at about 150 shards.
- A deleted object under `index/new/`, or a deleted newest state, went unnoticed until each had a witness ([1351](../bugs/1351-a-deleted-part-of-the-index.md)).
- The simulator's archive has no index, so the index meets faults only in `archive`'s own tests and on real processes.

## Past balances

| option | work | verdict |
| --- | --- | --- |
| A statement for each account | some 30 row groups for each account that has been active since, as its last earlier entry is among its neighbours' | Kept for one account, for busy buckets and for old times. |
| The last backup, and the files since | a tool with the archive's keys, and a backup | No token could limit it. |
| The feed since that time | 94,000 events a second, and the scope `feed` | The caller holds every active account. |
| **Undo the entries since, a page at a time** | each later file once for a page of 4,000 accounts; nothing for an account whose newest file is of an earlier day | Chosen. |

The export's `in_flight` row is the supply less the balances. To count it independently would take pairing every debit around that time with its credit, so the row shows that a file is whole, and is no audit.

## Lists and labels

A bucket keeps its accounts in the order of their opening, and a page sorts each bucket that it reaches. A caller can crowd one bucket, so an answer scans 16,384 slots at most, and the library merges the slices.

Labels could have shared the version of freezes. But then a change of labels would make a racing freeze of a lost card fail. Each record has all the labels, so a salvage needs only the newest.

## Timings of the commands

These are the slower of two runs of a debug build, with three nodes and four shards on three shared cores. The archive was a folder, the ledger was idle, and few entries followed the time asked for.

| command, ms | 1,000 accounts | a million |
| --- | --- | --- |
| `accounts` | 33 | 56 |
| `accounts --label`, with one match | 69 | 199 |
| `find KEY`, `find --reference` | 75, 62 | 28, 72 |
| `balance --at` | 41 | 31 |
| `balances --at` | 83 | 2,648 |

Their effect on the latency of payments was not measured.
