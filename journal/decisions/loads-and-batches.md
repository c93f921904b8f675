# Loads, batches and payouts in format 6

**The problem.** Opening and funding 40 million accounts took 107 s, against a target of 45. A batched transfer took 9.2 µs of the nodes' CPU, against 4.5. And format 6 was the last chance for a while to change how the engine stores or sends anything.

All runs were on 10 cores of a virtual machine whose other 22 were full, which slows the ledger by about half. The old build is `eb752d7c`, with one unit of code generation. The new ones had 16, which probably costs them a few percent.

## Loads

The fixes of [bug 317](../bugs/317-load-pays-an-account-whose-balance-has-changed.md) had left a leader 4.8 µs of work for each account, and a follower 2.4. These changes were made and measured together:

- A load's payment stays in its bundle, and its command needs no box. It has a short row of its own if a token asks for it.
- It takes the ledger's fast path, once the prefetched payee is seen to have had no entry.
- The loader no longer reads each account before it pays, since the ledger checks that in the same step.
- The loader has two clients for each leader, and sorts on eight threads.
- A bundle holds 4,096 calls at most. Cutting an entry off a longer one copied all the rest.

| | before | after |
| --- | --- | --- |
| 8 million accounts, 2 shards on 6 nodes, TLS, s | 22.7, 22.1 | 14.7, 16.2 |
| a leader's loop for each account there, µs | 4.8 | 3.2 |
| 5 million accounts, 1 shard, s | 25.5, 26.4 | 14.8 |

In proportion, 40 million take about 70 s, **which misses the target**. That size was not run here. The leaders' loops are still full, and their profile is flat: paying is 13%, copies 6%, collecting rows 5%, and nothing else 3%.
A follower needs 2.0 µs for an account's three records, and two shards have 2.25 in all for 45 s. So the target needs more shards during the load, or [one command that opens and funds](bulk-and-pages.md#opening-in-bulk) with fewer records.

## Batches: no change of format

`pennyrail bench --accounts 5000000 --clients 8 --batch 4096` gave 8.9, 9.1 and 9.3 µs before, and 9.9 after, by which time outcomes also kept their token. **The target is missed, and nothing was gained.** The nodes' samples were:

| | % | µs |
| --- | --- | --- |
| the leader's loop | 30 | 2.8 |
| the two followers' loops | 49 | 4.5 |
| the archive's threads | 12 | 1.0 |
| clients' frames | 4 | 0.4 |
| the log | 4 | 0.4 |

Paying is 39% of the leader's loop, and `Archived`, `Forget` and collecting are about 30%. Within paying, over half of the samples are at prefetch instructions: rows 24%, buckets 10%, the ends of tapes 9%, the two indexes 16%.
A payment touches eleven pages, and we take those waits to be page walks. This machine has no counters that could show it.

| design | gain, by the profile | why not |
| --- | --- | --- |
| One log of history in segments | about 2 µs, and 0.4 for the tapes' ends | It would leave 6.7, which still misses. It needs names of files that survive restores, a new basis for `Absence`, and a second engine until each shard is converted. Salvage, the feed and searches all go by positions in a bucket. A mistake pays twice, and one day was too short to test that. |
| The same with flat indexes and fixed rows, as in the prototype | 5 µs or more | **Only this would reach the target.** The indexes and rows are in memory, and can change without a format. They [cost](engine.md#not-built) 3.5 GB at 40 million accounts. |
| Digests that are linear in an account's fields | 0.5 µs at most | Each replica would keep two kinds until a logged switch, and a linear sum misses errors that cancel. |
| Fixed-width entries and receipts | under 0.3 µs | Encoding and decoding are that small already, and the logs would grow by a quarter. |
| A bucket, its tape's end and its chunks' headers in one page | about 0.5 µs | It needs no format. An idle shard would take 64 MB. |

All of those gains are estimates. None was built.

## Payouts and the festival

`scenarios/payouts.toml` misses its p99 of 50 ms, as [bug 1640](../bugs/1640-payouts-slow-down-while-their-range-moves.md) records. `festival` was not played, at any size, so its figure is still that of `158f405f`.
