# The baseline

Later versions are measured against **`2617bca`**, the first that ran the whole day at full size with no violation.

```sh
cargo run --release -- drill scenarios/evening-rush.toml --report rush.json    # 8 minutes, 35 GB of disk
```

It is **one run**, with seed 1, on a virtual machine of 32 Xeon cores and 128 GiB. The 12 nodes, the 10,000 clients and
the one disk all shared it. Opening and funding the 40.2 million accounts took 104 s.

| figure | baseline | must reach | go for |
| --- | --- | --- | --- |
| `handoff_ms.p99` (p50 11.7, max 513) | **195 ms** | 100 | twice a fixed layout's |
| `commit_ms` p99, p99.9 (p50 2.9, max 586) | 93, 252 ms | 25, 100 | 5, 20 |
| `longest_gap_ms` | 138 ms | 100 | 10 |
| `settle_ms.p99` (p50 9.3) | 158 ms | 100 | 15 |
| `read_ms.p99` | 92 ms | | |
| `worst_window_p99_ms` | 217 ms | | |
| `missed_taps_per_million` | 545 | 100 | 0 |
| `server_peak_rss_mb` | 27,068 | 24,576 | 12,288 |
| `server_cpu_s` | 2,460 | | |
| `generator_lag_ms` p99, p99.9 | 0.4, 49 ms | | |

18,579,509 transfers and 6,720,867 reads, none unanswered; 151 audits; 16 splits and 14 merges, from 2 shards to 18 and back
to 4. **Every figure that has a target misses it.**

## Where the waits come from

- **A handoff by itself is within the target.** The six that ran alone, or nearly, below 100,000 a second had gaps of 6 to
  42 ms and a p99 of 7 to 34 ms. On the way up, with no copy running, the p99 was 3 ms as far as 40,000 a second.
- **Handoffs come in herds.** Keys are hashed, so shards of one depth all cross the threshold together. Seven splits
  began within 1.1 s at 120,000 a second, and had a p99 of 65 to 337 ms. Even at night, seven merges at once had 38 to 107 ms.
  Nothing limits how many copies one node takes part in. That is the first thing to try. ([It was not the cause.](pacing.md))
- **The plateau is slow without any handoff**: a p99 of 28 to 150 ms at 150,000 a second. From the start of the load, the nodes logged about 520 passes
  and 220 syncs of over 25 ms. Checkpoints are the likely cause, since each rewrites a whole node onto the shared disk; we have not
  shown it. Fresh memory is another ([speed.md](speed.md)).
- **Memory** includes up to 256 MB a node that is touched ahead of need, and freed memory that is kept for a minute.
