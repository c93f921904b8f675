# 128 separate machines

**The question.** Does the tail stay flat where packets and kernels are real? One machine cannot say, since traffic between shards costs it no latency. The aim is a commit p99 of 45 ms with no fault, at 320,000 calls a second, and every promise under faults.

**No. The run failed, and missed that aim tenfold.** But these machines were so slow that small ledgers missed it too, and so did `7e23de0a`.

## Method

[`many-machines.toml`](../../scenarios/many-machines.toml) ran on 128 virtual machines of two cores in three zones, with TLS. 96 parts played from 48 machines of four cores, and the archive was one MinIO on eight. The build was `9ee01b8f`, without LTO.
After a minute, a node was killed or paused for 1 to 2 s every 3 s, and at 140 s a zone was killed for 15 s. Traffic went through tunnels that use the machines' own cores.
Hosts took 0.25 of a core from the median server, and over 0.88 from a tenth of them. The node itself used 0.51. Each row is one run, on the same machines, and has the medians of its seconds, in ms.

| run | seconds | commit p50 | p99 | worst second's p99 | settle p99 |
| --- | --- | --- | --- | --- | --- |
| one ledger, no fault | 25 to 60 | 88 | **445** | 761 | 803 |
| with faults, splits and merges | 60 to 140 | 95 | 514 | 6,476 | 892 |
| without a zone, and after | 140 to 172 | 869 | 10,445 | 25,068 | 11,559 |
| at the end | 172 to 180 | 89 | 352 | 414 | 615 |
| **the control:** 16 ledgers of 8, their median | 25 to 60 | 43 | **120** | | 188 |
| the control again: 8 ledgers on `7e23de0a` | 25 to 60 | 56 | 179 | | 274 |
| the 8 others beside those | 25 to 60 | 39 | 101 | | 163 |
| one ledger on `7e23de0a` | 25 to 60 | 74 | see below | | |

The machines of the eight old ledgers had a p99 of 115 on the new build. In the last row some callers lagged by 35 s, so its p99 says nothing. Its first part saw 450 to 950 in most of its five seconds, where the new build's saw 410 to 520.
An [earlier set of machines](many-small-machines.md) gave the control a median of 6 ms, without TLS.

## The verdict

All 55.4 million transfers were answered and checked, through 24 splits and 24 merges. The moving p99 was 2,896 ms. Nothing was lost, no balance went negative, and the total was constant.

- **Promise 31 was broken.** Without the zone, ranges answered nothing for 2 to 15 s. The store was swamped by then.
- **A few payments waited for up to 140 s,** some from long before any fault. Status said that 338 callers a second were told that a payee's shard could not be reached. That is [bug 1732](../bugs/1732-payments-that-wait-for-minutes.md), now fixed.
- **The shipped log stopped, and filled the store:** [bug 1730](../bugs/1730-two-rounds-ship-for-ever.md), now fixed. It began at about 70 s, so it spoils every row with faults.
- One report of a transfer that was applied twice was [the check's mistake](../bugs/1731-a-drill-assumes-one-load.md).

The parts met at their barrier, and the judge ran from saved files, after a first attempt that the full disk had stopped.

**One ledger has 3.7 times the control's p99,** where it had 2.8. The run on 1,000 machines was to follow only if this one passed.
