# The cost of a single call over TLS

**The problem.** At the peak of `production-rush`, 10,000 callers make 203,000 single calls a second, and [fill 32 cores](../measurements/after-the-first-pass.md).
The aim was to take a third off both the nodes' CPU and the generator's. **It was missed: in the binary protocol the nodes gained 6% and the generator 9%.**

Every figure is from a shared virtual machine, with data in memory and no LTO. Compilers used its idle time, and the generator's lag had a p99 of 3 to 5 ms even at light load. The full rush was not played for this page.

## Where the time went

By `perf`, on three nodes with four shards at 44,000 operations a second, the kernel had half of both the nodes and the generator. TLS had about 9% of the nodes and 15% of the generator, handshakes included.
Very little of that was the cipher. Most was in small functions that first touch a connection's state, so we took it for misses of the cache.

A binary worker is now 80% kernel. One `send` takes about 20 µs there, of which 12 are loopback's receiving side and its acknowledgement. A caller with one call at a time cannot go below that.
The event loop takes as much again, 27 to 32 µs an operation, and the ledger is a fifth of that.

## TLS records

rustls hands over its keys after the handshake, and [our own code](../../docs/internals/edge.md#tls) frames the records. These are µs for a request and its answer, at both ends together, in memory, on connections chosen at random.

| | rustls | our records |
| --- | --- | --- |
| 200 bytes, 20,000 connections | 5.9, 4.2, 6.0 | **2.4, 2.4, 1.7** |
| 200 bytes, one connection | 1.66, 1.66, 1.64 | 1.89, 1.91, 1.91 |
| 64 KiB, one connection | 37, 34, 37 | 28, 29, 37 |
| memory for a connection's two ends, KB | 9.1 | 3.2 |

A lone connection pays for expanding the key each time. The larger price is 250 lines that security depends on. They are tested against rustls, and were tried once against OpenSSL with each cipher, padding and changes of key.
The test machine's kernel has no TLS of its own, so that was not tried.

## With prefetching, and a leaner generator

`f47ee88f` also prefetches a pass's connections. In the generator it shares buffers, and clears a timer without touching its session later. **These were not timed one by one.**
Each figure is the µs an operation of a whole drill, on three nodes at 40,600 a second, old and new in turn.

| | nodes, before | after | generator, before | after |
| --- | --- | --- | --- | --- |
| binary, 5,000 callers | 80.6, 82.1, 83.3 | 75.3, 76.8, 77.8 | 52.2, 52.3, 54.4 | 47.5, 48.6, 49.1 |
| HTTPS, 2,500 callers | 73.6, 78.5, 82.4 | 76.8, 70.6, 92.6 | 32.3, 32.6, 50.9 | 29.5, 30.4, 35.6 |

Over HTTPS the nodes' gain is lost in the noise. Their peak memory did not clearly fall in either.

A worker also checked all of its connections in one pass each second. It now takes 256 in a pass. That was found by reading, and not timed.

## What lost

`b96b1610` has these behind switches, which changed every 2 s within one run, on the code of `f47ee88f`. Cells have the nodes' µs an operation in three windows, and the median window's commit p50 and p99 in ms.

| | HTTPS, 12 nodes, 16 shards, 71,000 a second | binary, 3 nodes, 4 shards, 44,700 |
| --- | --- | --- |
| as it is | 126, 129, 108; 9.6, 18 | 66, 65, 62; 9.1, 21 |
| no delay between zones | 114, 121, 114; 4.8, 13 | 60, 61, 67; 6.2, 16 |
| a wake-up for a delayed packet skips the node's turn | 111, 115, 114; 9.9, 18 | 61, 56, 69; 9.6, 22 |
| never a thread for callers | 114, 116, 110; 9.7, 18 | 57, 53, 58; 11.4, 33 |
| workers' passes 1 ms apart | 126, 117, 108; 9.5, 17 | 62, 61, 63; 9.8, 23 |
| the event loop's passes 0.8 ms apart | 133, 118, 111; 9.7, 18 | |
| a write waits 1.5 ms to share a sync | 125, 114, 105; 10.0, 18 | |
| the relay gathers for 3 ms | 117, 111, 103; 10.6, 19 | |
| beats of 6 ms | 106, 101, 96; 11.7, 22 | |
| callers delay their acknowledgements | | 65, 62, 59; 8.9, 20 |

The first column drifted by 15%, and only its first row had threads for callers. So compare its rows with their neighbours.

- **The emulation of zones was thought to cost 13%.** Without it the nodes save 6% at most, which is within the noise. So it was left alone. Its 2 ms add about 3 to a commit, partly by lengthening the beat, and probably because a delayed packet waits for the end of a turn.
- **Two segments for a call are out of reach.** A caller's next call on a connection is 600 ms away, and the kernel delays an acknowledgement for 200 at most. Asking it to delay took 3.4 segments to 3.3.
- **Longer beats and longer gathering** buy CPU with waits. Beats of 6 ms are the largest saving that is left, for a machine that is still full.

## Crowds of handshakes

Half of the rush's load ran on 6 nodes and 11 cores, with 5 for the generator, 4 million riders, and a ramp of 35 s.

| | moving p99, ms | the generator's lag, p99 of the worst second |
| --- | --- | --- |
| HTTPS, `f47ee88f` | 29 | 8 |
| binary, `f47ee88f` | 62 | 42 |
| binary, `06b28fdf` with the switches, half an hour later | 423 | 457 |
| the same, if one carried call in 24 dials, and not one in 8 | 191, 205 | 270, 238 |

On the plateau of the first two, most seconds had a p99 of 20 to 24. We do not know whether the code or the machine made the third so much worse.

**In the binary protocol the tail comes with the last splits, and is mostly the generator's.** A handshake takes about 0.45 ms at each end, four times what a node needs in a hot loop, and its profile is flat.
Dialling less often did not lower the peak of 2,300 connections a second. The generator's main threads then waited for a core up to 38% of the time, while its handshakes, at the lowest priority, got 20 to 40%.

So two main threads must often have shared a core while another core only shook hands. **The drill now pins each main thread to a core of its own**, and leaves the handshakes free.
With the program of the third row, pinned by `taskset`, the moving p99 was **79 and 26 in the binary protocol, and 23 over HTTPS**. The worst second's lag was 95, 7 and 5.
These runs were not alternated with the others, and the machine may have been quieter.

We had first dismissed pinning. In a smaller crowd, on three nodes, it took the lag's p99 from 5.4, 6.4 and 5.3 to 3.8, 2.9 and 5.4, but the commit p99 from 22, 28 and 28 to 25, 35 and 35.
The longest wait there rose from at most 65 ms to 131, probably because handshakes wait longer. `SCHED_IDLE` for them added nothing.

**Over HTTPS a stall makes a crowd.** A caller whose connections are all busy opens another, and its call waits for that. All nodes were paused for 300 ms at 40,600 a second.
The doors then worked for two seconds, and that second's p99 was 1,030 ms. This is not mended. It may be what made the seconds of 1 to 3 s in the full run.

## Other calls over HTTPS

`bench/http/run` on 8 cores, which `wrk` shares, with 192 callers at one of three nodes. Cells have thousands a second, and the nodes' µs for each.

| | before | on the fast path |
| --- | --- | --- |
| statement | 22, 25, 27; 130, 118, 115 | 36, 39, 33; 76, 71, 75 |
| opening | 27, 24, 25; 84, 131, 117 | 33, 36, 39; 75, 66, 59 |

One earlier run had 39 and 47 for a read, 35 and 66 for a payment, 25 and 102 for a hold, 26 and 103 for a look-up, and 17 and 140 for a refund. Look-ups and freezes still share the router's thread.
