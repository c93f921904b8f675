# The rush on the final code of format 6

Six runs took turns on one virtual machine of 32 AMD EPYC cores, with `cargo build --release` and [the usual command](the-rush-in-format-6.md). Latencies are in ms. None was repeated. Each had 15 splits, and answered every transfer.

| run | version | verdict | moving p99 | commit p50 | commit p99 | settle p99 | longest wait | accounts opened a second | nodes' µs a call | peak MiB | host's wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `7e23de0a` | passed | 31.5 | 16.0 | 45.5 | 72.4 | 196 | 379,000 | 108.3 | 11,096 | 63 |
| 2 | `0a0682d9` | passed | 46.8 | 14.0 | 29.3 | 50.5 | 158 | 742,000 | 110.3 | 13,543 | 26 |
| 3 | `7e23de0a` | **failed** | 775 | 30.2 | 1,143 | 1,251 | 6,639 | 389,000 | 105.3 | 10,822 | 966 |
| 4 | `0a0682d9` | passed | 410 | 40.9 | 281 | 428 | 1,481 | 639,000 | 103.8 | 13,916 | 615 |
| 5 | `7e23de0a` | **failed** | 157 | 142 | 9,855 | 10,035 | 35,424 | 411,000 | 97.1 | 11,146 | 918 |
| 6 | `0a0682d9` | passed | 45.6 | 13.8 | 34.7 | 59.9 | 195 | 669,000 | 107.4 | 13,555 | 34 |

The host starved runs 3 to 5, so they compare nothing. The new build's waits for its host include the comparison with PostgreSQL that followed each run. Which promise runs 3 and 5 broke was not kept, but their longest waits are over the limit.

**The moving p99 has probably become worse.** It is 46 in both usable runs, against 31.5 for the old build on a busier host. It was [27 to 31 on `ad2dfc10`](the-rush-with-a-profile.md), an hour's changes earlier, on another machine.
Both the seal's window and the whole handoff rose, while the p99 of all commits did not. **This was not traced.** These changes lie between, and none was timed by itself at full size:

- A node [puts its code in huge pages](../decisions/cpu-of-a-call.md) when it becomes busy, which is during the splits. Try that first.
- The allocator's cache, and the edge's changes to the relay.
- Six witnesses for each clock (1890), the digest of a snapshot (1801), and the overlay's and payee checks' changes (1732).

**No saving of CPU shows.** The small changes had promised 3 to 7%. A call took 107 and 110 µs, against 111 to 112 on `ad2dfc10`, and 108 on the old build. The nodes take 22% more memory than that one.

## Beside PostgreSQL

`bench/compare WORKLOAD --duration 10s` ran once for each workload, after runs 2, 4 and 6, on 14 of those cores. So `hot` may have had a starved host.

| workload | transfers a second: PostgreSQL; Pennyrail | ratio | a request's p50 | its p99 | CPU seconds for a million |
| --- | --- | --- | --- | --- | --- |
| `uniform` | 28,300; 127,000 | 4.5 | 3.6; 7.5 | 11.1; 16.5 | 348; 22 |
| `hot` | 5,100; 127,000 | 25 | 1.4; 7.7 | 30.2; 14.4 | 569; 35 |
| `batched` | 148,000; 1,210,000 | 8.2 | 8.7; 52.8 | 39.7; 82.7 | 67; 10 |

Pennyrail has more callers or larger batches in each, so its waits are longer. The ratio to `2617bca` was not measured.
