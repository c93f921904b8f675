# Ten thousand cold callers in the rush

**The problem.** At full size, `production-rush` had a moving payer's p99 of [488 ms in the binary protocol and 114 over HTTPS](../measurements/after-the-second-pass.md). The target is 25.
**No run here meets it, and the final build has had no run on a quiet host.**

Each row is one run on 32 cores, without LTO, of the day's first 60 s with 10 million riders. Times are in ms. Steal is the seconds for which the host kept cores waiting.

## The designs, behind the switches of `0618e011`

The clients had cores 21 to 31, and 22 to 31 over HTTPS.

| | steal | moving p99 | p99 of the seconds from 30 to 39 | dials a second, from 45 to 60 | generator's lag, p99 |
| --- | --- | --- | --- | --- | --- |
| binary, as it was (failed) | 344 | 437 | 550 to 4,329 | 2,300 to 2,700 | 40,501 |
| **dialling ahead** | 161 | 291 | 13 to 24 | 0 | 1,146 |
| that, with the generator's turns 0.6 ms apart | 22 | 861 | 13 to 22 | 0 | 951 |
| carried calls never dial | 42 | 200 | 14 to 20 | 2,700 to 6,100 | 851 |
| HTTPS, as it was | 34 | 46 | 17 to 21 | 300 to 900 | 13 |
| the first free connection, kept for 5 s | 6 | 140 | 15 to 18 | 400 to 2,100 | 92 |

**One process of clients was the tail.** In the third row its core was full while the mean process used 60% of one. `--client-cores` undid the drill's avoidance of the disk's interrupts, which go to core 31, and pinning held a process there.
The drill now leaves that core out. The busiest process then used 72% and the mean 71%. Longer turns took the generator from 5.8 cores to 4.5 at 165,000 a second, so they now lengthen with the load.

**Fewer connections lost.** Carrying every call took the event loops from 5.6 cores to 8.6. Nor did it save the handshakes: once answers take 40 ms, callers ask followers about their leaders, and dial them at the worst moment.
Dialling ahead makes the same 110,000 handshakes, but all by about the 30th second, while there are idle cores. Its price is up to 16 connections for a caller that needed two.
Cheaper handshakes were not built. Resumption [saves a node under a tenth](handshakes.md#what-a-handshake-costs).

In the first row the generator ended with 69% of its time in the kernel's search for a free port. Lagging callers probably gave connections up and dialled again. That is not mended.

**The new pool did not lower the drill's p99.** It took payments over 300 ms from 96 in a million to none, and the longest from 551 to 292. But the moving p99 was worse, with the lag.
The old drill kept connections for ever, which the packages did not. Theirs lasted 5 s, which meant more dials, so both now keep them for 30 s. That was not timed by itself.

## The final build, on a busy host

With steal like this the latencies decide nothing, so pinning is still not compared with not pinning. The first run failed, with 7 splits and 30 s of lag. We did not keep which checks failed, in it or in the first row above.

| | the clients' cores, less 31 | steal | moving p99 | idle on those cores, from 45 to 55 s |
| --- | --- | --- | --- | --- |
| binary | 9 | 496 | 30,622 | none |
| the same, not pinned | 9 | 564 | 1,307 | none |
| binary | 11 | 375 | 600 | 10% |
| the same, without dialling ahead | 11 | 285 | 615 | none |
| HTTPS | 8 | 821 | 18,448 | none |
| HTTPS | 10 | 330 | 333 | 36% |

So give the binary rush `--client-cores 20-31`, and HTTPS `21-31`. Loopback's receiving side takes another 12 to 20% of each of those cores, which a process's own CPU time leaves out.
On a smaller run a binary call cost the generator 33 µs, of which the kernel had 20, and `send` alone 14. So the floor is about 17.

## The packages

A request takes whichever connection is free first, and one spare is dialled for every four that wait. Node.js also shares one TLS context. These were not timed one by one.
A new client made 1,000 reads at once over HTTPS, old and new in turn, on a busy machine:

| seconds | before | after |
| --- | --- | --- |
| Node.js | 12.8, 12.0, 11.4, and **all failed** | 1.7, 1.7, 1.6 |
| asyncio | 2.2, 6.9, 2.1 | 1.9, 1.9, 1.9 |

In one run each of `bench/packages/run`, the rates with 1,024 callers were within 3%, and a lone call's median was 1.1 or 1.2 ms.
