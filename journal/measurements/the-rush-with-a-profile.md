# The rush, with and without a profile-guided build

Six runs of `ad2dfc10` took turns on one virtual machine of 32 AMD EPYC cores, by [the usual command](the-rush-in-format-6.md). Latencies are in ms. Each passed, with 15 splits and 11 to 13 merges. None was repeated.

The profiled program was built by `deploy/build` of `5947c27a`, which trained on `small-rush`, `wallet` and batches. That script lost to `deploy/build-profiled`, which was written at the same time, uses the same flags, and trains for less long.

| run | build | moving p99 | commit p50 | commit p99 | settle p99 | longest wait | accounts opened a second | nodes' µs a call | host's wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | plain | 30.6 | 13.6 | 26.9 | 48.8 | 163 | 640,000 | 111.7 | 4 |
| 2 | profiled | 24.1 | 12.5 | 29.8 | 54.8 | 408 | 821,000 | 100.8 | 4 |
| 3 | plain | 26.6 | 13.6 | 30.0 | 53.1 | 415 | 693,000 | 110.6 | 2 |
| 4 | profiled | 26.3 | 12.8 | 24.0 | 44.8 | 151 | 824,000 | 101.2 | 10 |
| 5 | plain | 27.5 | 14.7 | 30.5 | 54.3 | 155 | 696,000 | 112.4 | 22 |
| 6 | profiled | 47.2 | 13.5 | 27.1 | 48.2 | 146 | 808,000 | 103.5 | 29 |

A call is a distinct transfer or a read, and the CPU is the report's `server_cpu_s`.

- **The profile takes 9% off the nodes' CPU,** 7% off the median, and 16% off the opening. The callers are the same program, and use 4% less.
- **It shows no gain in the moving p99.** Its median is lower, but its worst run is the worst of all.
- **CPU is not the only limit.** The first split runs at under a third of the peak, and its payers had a median of 8.1 to 8.5 and a p99 of 16 to 18 in five runs. So no saving of CPU alone reaches 15. In run 4 its seal lasted 38 ms where 10 is usual, and its p99 was 36. That was not traced.
- **Runs 2 and 3 each had a stall of over 300 ms on a quiet host,** which no run of `7e23de0a` on a quiet host has had. That was not traced either.

## Options for making it the default

| option | verdict |
| --- | --- |
| Commit the profile, and apply it through a wrapper of `rustc` | A generated file of megabytes, which silently stops applying when the compiler or a dependency changes. Not built. |
| **A script that trains afresh** | It is never stale. It takes over twice as long to build, and needs `llvm-profdata`, so the plain build stays the default, and is the one that is reported. |

**A wrong guess.** Counters that are written as the program runs are needed, since a drill kills its nodes. With profiles of values left on, every such file was refused as truncated.
