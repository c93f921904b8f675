# Cheap look-ups

**The problem.** On 64 small machines at 160,000 transfers a second, one transfer in twenty was retried after its shard had forgotten it.
The one S3 server could not keep up. 170,360 retries were never answered, and the median of fresh payments rose fivefold.

## The cause

We ran an eighth of that on one machine: 8 nodes, 20,000 transfers and 1,000 late retries a second, and `s3s-fs` held to one core.

- **Every look-up fetched a whole row group**, about 110 KB, for 1.1 ms of the store's CPU and 1.1 ms of the node's. The store's core was full.
  At full size that asks for 900 MB and 9 cores a second, from a server with 8.
- **A waiting key asked again 5 times a second**, or 12 if the store was down (the script `overload/late-keys-wait-quietly`). A node lets 1,024 wait,
  which makes two to five times as many requests as its fresh payments do.
- **A late first attempt read one file after another.** Late keys widen the dates of every link, so one that is an hour old can meet 360 files.
  `late-for-hours.toml` has that case, and failed with 14,293 operations unanswered.

The first two are the likely reason why fresh payments slowed on 2 cores. We could not isolate that here, because other work on the machine moved
latency by more.

## Options

| option | result |
| --- | --- |
| **A cache of parts of files, with shared requests** | Chosen. Retries that arrive together share row groups at any age, so the store sends each byte about once. |
| **Filters on each row group's ids** | Chosen. They show an unused key to be new, which no cache of rows can do for keys that are scattered over an hour. |
| **Following 64 links at once** | Chosen. 150 files take 8 rounds at most, where each file and fork used to take one. |
| Smaller row groups | Measured: groups of 512 rows make a fetch an eighth as large, and take 110.1 bytes a transfer, where the aim is 100. A retry would still cost a request. |
| A second copy of each outcome, in pages ordered by hash | Not built. It adds about 50 bytes to a transfer's 100, for ever, and a retry still costs a request. |
| An account's last outcome, or a second floor | Not built. They take about 50 or 6 bytes for each account, on every replica and in every handoff, and help only a payer who has paid at most once since. |
| A filter on each link | Not built. A folded link stands for ever more keys, so its filter must grow or become useless. |
| Keeping each file on its writer's disk | Not built. It helps only recent keys, and only until the leader changes. |

**Two filters, not one.** A Bloom filter of 10 bits errs 1.3% of the time. That is fine for a key's own file, but across 360 files it would fetch
five row groups. So ids dated before their group's first record are listed by 32-bit fingerprints instead. They are few, and sit in the
index, so testing such a file needs nothing else. The boundary comes from the group's own records, and is no setting.

**An index of our own** replaced the text in Parquet's footer. The parsed footer was most of a file's weight in the cache, and hundreds must fit.

**A wrong guess.** With the cache, a retry still took 0.45 ms of CPU, since it decompressed 64 KB of ids five times. The cache now keeps them
decompressed, and a retry takes 0.15 to 0.26 ms.

**Backing off broke a test.** Callers now back off to one attempt a second. They then often missed their search's failure, and were last told
that it was still under way. `without_its_s3_server_the_ledger_serves_to_its_budget_and_then_catches_up` failed five times in six. A node that
knows the store to be down now says so to all who wait.

## Measurements

One run each, with `pennyrail drill FILE --archive URL`, on 32 cores at a load average of 50 to 130. **Trust the CPU and the bytes.** Other work moved
the p99 of fresh payments between 7 and 440 ms within one run, so these runs cannot show whether it stays within 1.25 times its usual value.

| | before | after |
| --- | --- | --- |
| 1,000 late retries a second: read by the store, for each | 110 KB | 1.4 KB |
| the store's CPU, writes included | 0.85 cores, and saturated | 0.03 cores |
| the search threads' CPU, for each | 1.1 ms | 0.15 to 0.26 ms |
| `late_ms`, p50 | 1,706 | 1.8 |
| `late_ms`, p99, beside that of `fresh_ms` | 42,566 beside 114 | 1,597 beside 1,106 |
| `late-for-hours.toml`, both runs side by side | failed | passed |
| read by the store | 35 MB a second, falling behind | 1 MB a second |
| the search threads' CPU | 0.34 cores, falling behind | 0.07 cores, or 0.1 ms for each key |
| `late_ms`, p99, beside that of `fresh_ms` | 109,445 beside 423 | 620 beside 361 |

In the second run of retries the load generator itself lagged by 1,016 ms at the p99. In seconds 124 to 132, when the machine was quieter and
retries came at their full rate, the median of fresh payments was 2.3 to 3.3 ms, as it was before any retry.

**A store that hangs.** We stopped the S3 server for 30 seconds of `late-for-hours.toml`, and every promise held. Late keys waited up to 31.5 s.
The longest wait of a fresh key in the whole run was 383 ms, and the nodes' CPU did not rise.

## What it costs

- **Memory:** a cache of up to 128 MiB on each node, where there was one of 32 MiB for footers. It is empty until something is read. Accounts,
  buckets, snapshots and handoffs are unchanged.
- **The archive:** 1.25 bytes for a timely key and 4 for a late one. The test's worst case went from 98.6 bytes a transfer to 99.8.
- **Retries that are scattered over more history than the cache holds** still fetch a row group each. That is over a million transfers on one node.
- **Late first attempts of all ages** still test one index for every file since their date. An hour is cheap. A steady stream that is days old would
  outgrow the cache. The cure would be to merge the late keys of a fork's files into the fork.
- A new leader starts with an empty cache.

## Evidence that no used key is called new

`ledger/tests/rules/history/rounds.rs` runs the real shard and look-up through every order of ten steps, among paying with any of three proofs,
beginning or resuming a look-up, reading a round, archiving and forgetting. That is 10,308 states. Its second test puts the key in each of 150 files, and
resumes from every earlier position. The simulator fetches the parts of a round one by one, and any may fail. It does not run the file format, so the
filters and the cache have their own exhaustive test, pinned hashes, and the test that damages every byte of a file. Seven new planted bugs are aimed at these,
and each was caught. 3,000 fresh seeds passed, and 1,936 of them read several files in one round. DuckDB still reads the files.

## Old keys, as tuned in `7e23de0a`

A shard remembers each idempotency key for the retry window, which is 60 seconds (`--retry-window`), or less if it is
short of memory or of disk. When a shard with over 262,144 records splits or merges, the accounts that move may keep only the newest eighth of theirs. After that the paying account keeps only a *floor*: the date of the newest key that it has forgotten.

- A key dated after the floor is new, however old its date. So is one far from all forgotten dates. It needs no read of the archive.
- Any other key is looked up in the archive. If it is there, it gets its first outcome. If not, it is a new transfer, and is
  applied as any other. So a gate that was offline for hours charges each fare once, even if the rider has paid since.

While over a tenth of a busy shard's new keys arrive up to an hour late, as in an overload, it remembers for four to eight times their age, as far as its memory allows.

Only a key that is being looked up waits for the archive. While that is slow or down, its caller is told to try again.

### What a look-up costs

The key's date leads to the file of that time, in 9 steps at most after ten years. If the key is not there, the look-up tests every
later file whose late keys span that date, 64 at a time. Three things keep that cheap:

- **Filters.** Each row group has a Bloom filter of its keys, and each file's index lists fingerprints of its late keys. About 99 in 100 keys
  that were never used are shown to be new without reading a row. A filter never rules out a used key.
- **A cache.** Each node keeps up to 128 MiB of indexes, filters and row groups. Retries that arrive together were mostly paid together, so they
  share a few row groups, whatever their age. The cache is empty until something is read, and losing it costs only time.
- **Shared requests.** A part is fetched once, however many look-ups wait for it. What is cached is answered while the store is down.

Accounts hold nothing for this, and a handoff moves nothing more. Two cases still cost more:

- A retry whose row group is not cached fetches it, which is up to 200 KB. A node has 16 requests at the store at once, so a store that is 30 ms
  away answers a few hundred such retries a second on each node.
- While late keys of all ages keep arriving, an unused key tests one index for every 10 seconds of its age. That takes under a millisecond of CPU for
  an hour. A new leader must first fetch those indexes, with two requests each.

Searches run on threads of their own, one for every four cores, and four at most. A node keeps 1,024 under way, and tells further callers to
try again. A caller whose key waits for the store backs off to about one attempt a second. The journal has the measurements.

### After keys with wrong dates

If most clocks are ahead, and the store's too, keys of a wrong date get in, and raise their payers' floors to that date. A floor never falls.
So each bucket of accounts also keeps the spans of dates that it has forgotten, and a key outside them is new even below the floor.
Once the clocks are right, fresh keys fall in the gap below the wrong dates, and every account pays without the archive.

In these cases, fresh keys of the accounts that paid with a wrong date are checked against the archive first, which is slower:

| case | for how long |
| --- | --- |
| The wrong dates really come. | As long as the fault lasted, plus any gap of under 16 seconds before it. |
| The fault lasted longer than the clocks were ahead, so those dates have come already. | As long as the clocks were ahead. |
| Keys were accepted with five or more different wrong dates, whose distances from each other are within a factor of four. | Until the last date of the span that they form. |
| Callers with right clocks paid during the fault, and it lasted for over half of the time by which the nodes' clocks were ahead. | Until the last wrong date. |
