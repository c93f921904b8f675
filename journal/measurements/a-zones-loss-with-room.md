# A zone's loss, with room to spare

**The questions.** One machine cannot answer them, since its nodes and callers take each other's cores, and share one clock.

1. Does [bug 1871](../bugs/1871-full-machines-stall-without-a-zone.md) survive the fixes of 2030 and 2037, if the survivors keep a third of their CPU?
2. Do the callers' clocks drift far enough to explain [the 15 reports of a wrong order](128-machines-again.md#an-alarm-from-the-clocks), and is anything reported once they are measured?

The bug was seen among 128 machines. We begin with 48, which is past the sizes at which nodes forward (12) and sample clocks (31). `0765af22` is the control: if it does not show the bug there, the cluster is too small.

## Method

`many-machines.toml` with 64 shards and 130 s ran on 48 virtual machines of two cores in three zones, with TLS. 24 parts played from 12 machines of four cores, and the archive was one MinIO on eight.
Traffic went through tunnels that use the machines' own cores. Shards split and merged from 30 s on. One zone was killed from 50 to 65 s. Another was stopped from 90 to 105 s, which closes no socket, and then restarted.

Each row is one run on a fresh ledger, on the same machines. `--scale 0.375` gives each server the load that it had among 128. *Used* is what the median survivor and its host took of two cores, without a zone. Times are in ms.

| build | calls a second | used | verdict | commit p50, p99 | moving p99 | longest gap | longest wait |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0765af22` | 120,000 | 1.41 | **failed**: 88 late writes; the ten listed began in the silent zone's first second | 15, 204 | 172 | 252 | 2,412 |
| `9d20bb0e` | 120,000 | 1.46 | passed | 19, 200 | 207 | 329 | 1,159 |
| `9d20bb0e` | 240,000 | 1.68 | **failed**: 232,693 late writes | 77, 1,809 | 1,835 | 423 | 13,687 |

No promise about money or answers was broken in any of the 59 million transfers. The three runs cost 32 core-hours.

## The answers

**With room, the bug did not show.** The survivors kept 27% of their cores, a little under the third that we aimed at. But the control showed only a mild form, of 2.4 s where 128 machines had 14.
So this is one run's evidence that the fixes help, and no proof for 128 machines.

**On full machines, payments still wait for seconds.** At twice the load the ledger committed 205,000 to 243,000 in each second that we sampled after a fault's first, and its callers were punctual. Its p99 was back at 200 ms within 7 s of each zone's return.
That is an overload and no collapse. We did not look at whether a whole range stood still, since the gap is measured only for moving ones.

**The clocks can explain the 15 reports.** Each caller's offset from the store's machine was measured before and after each run, by the quickest of 200 round trips of 1 to 2 ms.
They began 10 ms apart, and were 32 ms apart 585 s later. They drifted steadily, by −24 to +19 parts in a million. After 28 minutes that makes 82 ms among these 12 machines, and the reports needed 106 among 48.
The new build's runs were judged with 40 and 50 ms, where 23 and 32 were measured, and nothing was out of order. The old histories are gone, so those reports themselves stay unproved.
