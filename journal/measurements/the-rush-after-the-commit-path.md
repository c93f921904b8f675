# The production rush, after the work on the commit path

Six runs took turns on one virtual machine of 32 AMD EPYC cores, with `cargo build --release` and [the same command as before](the-rush-in-format-6.md). Latencies are in ms. None was repeated.
Each had 15 splits and 10 to 13 merges, and answered every transfer.

| run | version | verdict | moving p99 | commit p50 | commit p99 | settle p99 | longest wait | opening, s | nodes' µs a call | peak MiB | host's wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `7e23de0a` | passed | 28.6 | 13.6 | 25.4 | 46.8 | 142 | 96.5 | 105.4 | 11,056 | 7 |
| 2 | `d96adf61` | passed | 40.8 | 15.1 | 37.0 | 65.2 | 160 | 58.9 | 109.2 | 12,684 | 41 |
| 3 | `7e23de0a` | passed | 24.6 | 13.5 | 24.5 | 45.3 | 143 | 97.9 | 103.2 | 10,889 | 5 |
| 4 | `d96adf61` | passed | 29.4 | 13.8 | 27.6 | 49.1 | 176 | 56.0 | 109.0 | 12,477 | 9 |
| 5 | `7e23de0a` | passed | 29.3 | 13.9 | 28.7 | 53.2 | 175 | 94.7 | 102.6 | 10,791 | 23 |
| 6 | `d96adf61` | passed | 27.8 | 14.0 | 40.4 | 72.0 | 168 | 57.1 | 109.9 | 12,618 | 11 |

**No wait is shorter.** The median moving p99 is 29.4 against 28.6, and the commit and settle p99s are higher. Run 2 had the busiest host.
[The changes to the commit path](../decisions/moving-payers.md) gained in short windows, and do not show here. The new build has many other changes, so their own effect is not known.

- **Opening takes 0.59 times as long.**
- **A call takes 5% more CPU**, outside the old build's range. Which change costs that was not measured.
- **The nodes take 16% more memory.** [Most of that is the shipped log's](the-rush-with-crews-and-shipping.md#the-collapse-and-the-memory).
- **The first two splits may have become slower.** They begin with the load, and their payers' p99 was 35 to 44 in runs 2 and 4. It was 17 or 18 in the other four. This was not traced.
- Run 6's commit p99 of 40 was not traced either.
