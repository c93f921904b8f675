# 128 separate machines, again

**The questions.** One machine cannot answer them: its nodes share a scheduler, and a packet between them costs next to nothing.

1. With [bug 1732](../bugs/1732-payments-that-wait-for-minutes.md) and 1730 fixed, does [the failed run](128-machines.md) keep every promise, with a commit p99 of 45 ms before its faults?
2. Why has one ledger 3.7 times the control's p99? The suspects are that bug, callers that go through gateways, forwarders whose hosts are busy, and the control's statistic.

The aim names 128 machines, and a smaller cluster has shorter paths and fewer bad hosts.

**The run failed again: the p99 was 562 ms, and ranges stalled without a zone.** These machines could not have passed, since small ledgers had 275. So **the attempt on 1,000 machines was not had.**

## Method

It is the first run's, on a new set of machines. Hosts took 0.25 of a core from the median server and over 0.85 from a tenth, and 0.6 of four cores from the median machine of callers. The node itself used 0.43.
The build was `316325af` with LTO, which has the rivals behind the variable `RIVAL`. Each run had a fresh ledger and was judged. Together they cost 228 core-hours.

Times are in ms, of one payment in 101 that began from 25 to 60 s. In four runs one or two machines of callers fell up to 53 s behind their own schedule, which counts in their waits. The last column has everybody, and the others leave those machines out.

| in this order | callers at gateways | p50 | p99 | p99.9 | p99 with lagging callers |
| --- | --- | --- | --- | --- | --- |
| one ledger, with 1732 fixed | 54% | 80 | 718 | 1,711 | none lagged |
| the same, with no gateways | 0 | 49 | 1,618 | 8,134 | 14,846 |
| **the control:** 16 ledgers of 8, pooled | 83% | 38 | **275** | 666 | none lagged |
| one ledger that goes round lagging forwarders | 67% | 85 | **473** | 800 | 11,783 |
| one ledger of `da12cf7d`, from before the fix | not counted | 101 | 3,922 | 10,843 | 34,427 |
| round lagging forwarders again, before its faults | 58% | 76 | **562** | 1,662 | 48,929 |
| the first row again | 26% | 42 | 787 | 2,771 | none lagged |

The machine that had lagged thrice was replaced before the last two rows. Another then lagged, whose host took 2.2 of its cores.
**Only the control kept the limit of 2 s.** Every run of one ledger broke it with no fault, the first mostly as its load rose a hundredfold in six seconds.

## The run with faults

| seconds | p50 | p99 | longest in the sample |
| --- | --- | --- | --- |
| 60 to 140: a fault every 3 s, splits and merges | 80 | 679 | 24,610 |
| 140 to 172: without a zone, and after | 407 | 18,092 | 28,522 |
| 172 to 180 | 51 | 454 | 2,960 |

That leaves out the lagging machine. With it the p99 of the run was 26,870, and the moving p99 23,298. 52 audits of 91 were answered.
All 55.4 million transfers were answered and checked, through 22 splits and 22 merges. Every promise but that of time held. The stalls are [bug 1871](../bugs/1871-full-machines-stall-without-a-zone.md).
The shipped log did not fill the store, and no sampled payment of a punctual caller waited for minutes.

## Why one ledger is slower

- **The statistic.** The control's median ledger had a p99 of 171, and its worst 706. One ledger contains the worst machines, so the pooled 275 is the fair figure. Against the median, the best row is 2.8 times, and against the pool 1.7.
- **Gateways.** On slow machines most callers gather, and a payment then crosses about six nodes where the control's crosses one. A tenth of those are starved, so nearly every shard and caller had the same tail. Without gateways it was worse.
- **Forwarders.** A node went round a neighbour only after 200 ms of silence. Now a busy one also does if that neighbour's probes take over twice the median's, and 16 ms more. That is 473 and 562 against 718 and 787, in two runs each, whose shares at gateways differ.
  Among 32 simulated nodes of which one is 40 ms away, it takes the others' settle p99 from 148 to 41.
- **Payee checks no longer set the tail.** Payments to strangers had a p99 of 777, beside 709 for fares.
- **Callers.** Each holds 128 connections for the control's 8, and their machines sent half as many packets again.

The commit's own wait for three voters is the same in both. In the last row, a thousandth of the awaited payments took over 13 s to settle, mostly to three shards. That was not traced.

## An alarm from the clocks

The last row's judge reported 15 accounts out of real-time order. The ten that it listed were each a debit that was answered 101 to 106 ms before the debit ahead of it was due to be sent, where we had allowed the callers' clocks 100.
No ledger can number a payment that has not been sent. At 115 ms nothing was reported, and leaving out the replaced machine changed nothing. The machines had run for 28 minutes, and [an earlier set](many-small-machines.md#the-long-night-on-32-machines) drifted alike.
**We did not measure the clocks,** though that page says to, so this row has no valid verdict on order.
