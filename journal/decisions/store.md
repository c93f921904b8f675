# How a shard keeps its records

**The problem.** A shard may hold 40 million accounts, and its thread also serves payments. A trial with one big hash
map stopped for 2.1 s when it grew, and took 2.0 s to divide. Whatever happens between a seal and an activation is a
wait for every payer in the range. And load is not even: a currency's reserve funds every account, so one key can have
millions of recent records.

**What we chose.**

- *One store over the whole key space*, in 16,384 buckets. Served, frozen and staged records lie at their own keys, and
  the marker alone tells them apart. Sealing and activating move nothing. Dropped buckets are freed a little at a time.
- *Accounts* are 52-byte records in chunks of 32, with a table of 4-byte slots beside them ([both since replaced](#narrow-accounts-and-one-cache-line-a-search)). The same trial put them in
  per-bucket hash maps, which was simpler, and took 90 bytes an account.
- *History* was a chunked queue of 96-byte records, and [is now packed](#smaller-records). Its index is linear hashing over tables of about 1,000 slots that keep
  their hashes, so growth never reads a record.
- *Every mutation is one `Change`.* The store keeps an additive digest for each bucket, and one copier serves handoffs
  and snapshots: it walks in bounded steps and is told of later changes behind it. We did not use copy-on-write, which
  would copy a hot bucket whole at the first write, nor `fork`, which a simulator cannot run.

**Measured** with `cargo run --release -p ledger --example measure 40000000`, on one core of a shared virtual machine
with other work running and no huge pages. Times include the page faults of a growing heap.

| | 10M accounts | 40M accounts |
| --- | --- | --- |
| resident bytes an account | 65 | 62 |
| resident bytes a remembered transfer (two records and an index slot) | 202-229 | 202-229 |
| a transfer between two cached accounts | 0.7 µs | 1.0 µs |
| a transfer between random accounts | 3.4 µs | 3.8 µs |
| copying an account out / in (13 bytes with small ids) | 97 / 135 ns | 92 / 116 ns |
| `Seal` / activation | 9 / 4 µs | 23 / 4 µs |
| longest batch of 100 transfers, with 2M records in one bucket | 0.9 ms | 0.7 ms |
| longest sweep | 0.6 ms | 0.6 ms |

A cold transfer costs about four times a cached one: each account is some five dependent loads from memory.

**What failed.** `Release` first took 4.3 ms, because it moved 8,192 buckets out of their boxes onto the garbage list.
Moving the boxes takes 0.4 ms.

## Smaller records

The last minute's history is much of a busy node's memory, and each replica reads it twice more on its way out. A record is now 14 numbers, each
in the bytes that it needs, in pages of 2 KB (`870cbb9`). The same example, with 10 million accounts and small ids, gives **96 to 142 bytes** for a remembered
transfer, where it gave 202 to 229. Ids that are UUIDs should add about 55; that is worked out, and not measured.

The price is that finding one record takes a walk over its page, which only retries and statements do. A fixed record of 64 bytes would have needed
a second form for large numbers. Dropping credits once they are archived would save nearly half again, but a bucket's positions would then have gaps.

Mutations now go through an editor (`f71cdb1`), which builds the `Change` only while a copy is running. [peers.md](../measurements/peers.md#a-second-round) has the times.

## Narrow accounts, and one cache line a search

**The problem.** An account took 73 bytes: 52 for its record and 21 for the [keyed index](keyed-hashes.md#a-crowded-bucket). Three replicas of 40 million
are 8 GiB. And in a profile of batched transfers, finding accounts was 35 to 40% of the nodes' CPU, although they were prefetched.

**The cause of the second** was that our prefetching was made of real loads, and `hashbrown` shows no address without first testing a tag that is still in memory.
So the prefetching itself waited. A change also visited about 17 cache lines, in chains up to seven long.

**What we chose.**

- *Each column of a chunk of 63 accounts takes the bytes that its largest number needs.* Ids and currencies are XORed with the bucket's first. A number that does not
  fit rewrites one chunk. Nothing is bounded more tightly than before, and digests, copies and snapshots do not see it.
- *Tables whose unit is one cache line*, as in Folly's F14: 12 accounts with a byte of each hash, or 7 outcomes with all of it. The line's address follows from the hash, so a
  prefetch instruction can ask for it. A bucket's first table and first currency are inside the bucket, which takes two links out of the chain.

One shard of 250,000 accounts in 4,096 buckets, with batches of 2,048 transfers inside it. These are a thread's CPU times in nanoseconds a transfer, from one run of the
three side by side on a crowded machine. Other runs moved all three by up to half.

| | paying | collecting | `Archived` | `Forget` | sum |
| --- | --- | --- | --- | --- | --- |
| before | 1,216 | 318 | 317 | 488 | 2,339 |
| narrow accounts, `hashbrown` without stored hashes | 1,064 | 318 | 336 | 458 | 2,176 |
| and tables of cache lines | 687 | 245 | 286 | 361 | 1,579 |

With 3 million accounts and batches of 16, paying went only from 1,327 to 1,167 ns: a short batch has little to overlap.

An account that has paid, been archived and been forgotten takes 23 or 24 bytes with ids that count up, and 35 to 40 with random UUIDs. The allocator's rounding adds up to a
quarter, and the index 7 to 11. Those are sums of the columns. What we measured is an account that was only opened: **14 bytes, where it was 73**. [cost.md](../measurements/cost.md) has whole nodes.

**Not built.** A table of each bucket's file ids would save 7 bytes in a drill of five minutes, and nothing after a week, when most accounts name different files.

[engine.md](engine.md) has the next round, which kept these layouts and made each visit to them cheaper.
