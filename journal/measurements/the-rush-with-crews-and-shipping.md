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
