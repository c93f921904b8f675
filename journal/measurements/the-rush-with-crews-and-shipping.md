# The production rush, with crews and the shipped log

Six runs took turns on one virtual machine of 32 cores, by [the same command as before](the-rush-in-format-6.md). Latencies are in ms. None was repeated.

| run | version | verdict | moving p99 | commit p50 | commit p99 | settle p99 | longest wait | opening, s | nodes' µs a call | host's wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `7e23de0a` | passed | 41.0 | 16.1 | 48.5 | 77.3 | 176 | 97.7 | 105.3 | 90 |
| 2 | `b7d691f9` | passed | 28.7 | 13.6 | 26.9 | 51.1 | 215 | 108.4 | 107.3 | 3 |
| 3 | `7e23de0a` | passed | 26.7 | 14.0 | 26.3 | 47.5 | 128 | 98.4 | 105.7 | 10 |
| 4 | `b7d691f9` | **failed** | 25,821 | 5,333 | 28,869 | 28,770 | 77,130 | 105.2 | 98.4 | 874 |
| 5 | `7e23de0a` | passed | 37.6 | 19.2 | 76.4 | 125.1 | 375 | 97.8 | 102.8 | 164 |
| 6 | `b7d691f9` | passed | 43.3 | 14.7 | 32.8 | 61.1 | 155 | 107.1 | 111.3 | 6 |

**There is no gain, and on quiet hosts the new build is worse** (runs 2 and 6, against 3). It opens accounts 9% more slowly, and takes 12% more memory. Which change costs that was not measured, so the shipped log's aim of no cost in the p99 is not shown.

**Run 4 collapsed.** 359,337 writes waited over 2 s, though every transfer was answered. Its host was starved, and the callers themselves lagged by 25 s. No old build had such a host, so the new one is not cleared. It was not traced.

## The collapse, and the memory

**`7e23de0a` collapses too.** Six nodes played the rush's rise at 0.3 of its rate on 10 cores of a crowded machine, and 14 busy loops shared those cores for 10 s. Each build ran once.

| | commit p50, p99, ms | longest wait, s | the callers' worst lag, s | seconds until the p99 was under 200 ms again |
| --- | --- | --- | --- | --- |
| `7e23de0a` | 211, 6,980 | 11.2 | 7.0 | over 20 |
| `eb752d7c` | 96, 5,153 | 14.0 | 5.0 | 14 |

Both broke the limit on progress. In neither did a leader change unless it handed over, and no crew was recorded.

[A traced ramp](../decisions/moving-payers.md#method) at full size then met a host that kept its cores waiting for 412 s, and had a moving p99 of 5 s. Of the slowest payments' 4.3 s, **3.8 were spent in the caller, waiting for a connection**.
Callers dialled 3,000 times a second. Handshakes took 12 µs a call at the nodes and 10 at the callers, where log marks took 1.4, and the archive with the shipped log 1.5. So the work that lateness makes is still the handshakes', and neither crews nor shipping add a cliff.

**The memory is the shipped log's.** The ramp's nodes took 7,027 MB without it, and 7,921 and 8,197 with it, which is 75 to 100 MB more for each. The likely cause is that replicas keep their entries until those are shipped, and a new group's are its whole shard.
They took 654 s of CPU without it, and 647 with it. Each is one run, and the second had other switches changing. Those runs' hosts differ too much to compare their p99s.
