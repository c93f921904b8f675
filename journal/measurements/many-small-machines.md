# Round 2 on 64 and 120 small machines

Servers are virtual machines of 2 cores, one node each. Clients run on machines of 4 cores, three for every eight servers, and the archive is one `s3s-fs`
on 8 cores. There is no TLS, and every answer was checked. Traffic goes through tunnels that use the machines' own cores. **Each row is one run**, and the same run differs
by half between sets of machines, so compare only within a table. [The overlay's page](../decisions/overlay.md) has an earlier set, with the designs that lost. Latencies are in ms.

The level load is 2,500 transfers a second for each machine, for 45 s, on fixed shards: nine in ten go to merchants, and the rest go to random riders and wait to settle.
**The control** is the same machines as separate ledgers of 8, all at once. Its figure is the median of their p99s.

## 64 machines, on `29c2ac1`

| | commit p50 / p99 | settle p50 / p99 | packets a machine sends a second |
| --- | --- | --- | --- |
| one ledger of 64 shards | 6.2 / **25.0** | 28 / **61** | 6,870 |
| the same, with payee checks waiting for a round like deliveries | 6.1 / 26.0 | 34 / 73 | 6,270 |
| the control | 5.3 / **17.4** | 15 / **33** | 7,020 |

The ratios to the control are 1.44 for commits, where the target is 1.25, and 1.87 for settling, where it is 2. On the earlier set `224d617` had 2.1 and 3.2.

### Late keys

The same load for 170 s. A second's p99 of fresh keys is averaged over seconds 10 to 60, and over 80 to 130.

| one transfer in twenty is | fresh p99, early and late | late keys, p50 / p99 / longest | unanswered |
| --- | --- | --- | --- |
| sent again 70 to 100 s later | 29.4 and 33.6 | 3.0 / 24 / 373 | 0 |
| a first attempt, an hour old | 28.1 and 28.9 | 5.0 / 25 / 136 | 0 |

`224d617` failed the first, with a p99 of 69 s. The second is the easy case: the ledger was minutes old, so few of those keys fell among forgotten dates.
`scenarios/late-for-hours.toml` has the hard one, and has run on one machine only.

## 120 machines, on `d08f0ea`

| | commit p50 / p99 | settle p50 / p99 | packets |
| --- | --- | --- | --- |
| `224d617`, 128 shards | 8.9 / 50.4 | 76 / 213 | 9,000 |
| 128 shards | 7.1 / **44.8** | 34 / **102** | 6,970 |
| 128 shards, with a split or merge begun every second | 7.0 / 39.5 | 32 / 87 | 7,110 |
| 512 shards | 9.8 / 52.4 | 41 / 118 | 6,780 |
| the control | 5.6 / **20.7** | 16 / **40** | 6,810 |

The ratios are 2.2 and 2.6, against 2.4 and 5.3 for `224d617`: **both targets are missed, and the commits' tail has hardly moved.** A machine now sends as many packets as in the control.
With 21 splits and 20 merges, a moving payer's p99 was 50.9, or 1.29 times the run's, and the longest gap was 50.

**Where the tail is.** Nodes log each commit or pass that takes over 25 ms. The five that logged most had 27 to 35 such lines, against a mean of 5. All five were among the eight that sent most packets,
which we take to be the eight that lead two shards. Those have an eighth of the payments, at twice the control's load. Two machines whose host took 75 to 82% of a core had 17 and 19. The control has such machines too, but
its median leaves them out. **The wrong guess** was that 512 shards would mend this by evening out the load. It was worse, and we did not find out why. With four times the streams and
four times the queues, nearly every receipt is a delivery of its own.

### A climb to 900,000 a second

The load rises for 60 s, from 1,800 clients. The p99 of a second, as it passed each rate:

| thousands a second | 100 | 200 | 310 | 400 | 430 | 490 | 520 | 600 | 700 | 810 | the end |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `224d617` | 37 | 46 | 53 | 100 | 65 | 84 | 100 | 178 | 253 | 392 | 614 |
| `d08f0ea` | 36 | 35 | 42 | 70 | 113 | 224 | 143 | 286 | 417 | 418 | 1,150 |

Every promise held in both. **The new build takes less within a p99 of 100, about 410,000 against 520,000, where the target is twice as much.** The cause is not known. We suspected the pacing of callers, which
begins at 5 ms of queueing, and forwarding. So we switched each off in turn, on another set of 32 machines, in a climb to 320,000 a second with `53ac193`:

| | commit p99 of the run | payments over 300 ms, per million | the p99 of a second first passed 100 at |
| --- | --- | --- | --- |
| `224d617` | 185 | 1,634 | 196,000 |
| the new build | 134 | 69 | 237,000 |
| with no pacing | 167 | 1,159 | 172,000 |
| with no forwarding | 166 | 916 | 173,000 |

At that size both help, so neither suspect is confirmed. The controls are still owed on 120 machines, where one run of each build may also be chance.

## How to repeat it

Start a node with `--drill` on each server, and follow [the guide to drills on a running cluster](../../docs/reference/scenarios.md#on-a-running-cluster). `scenarios/late-retries.toml` has the same mix of payments.
For the control, found one cluster on every eight servers, and give each its own machines of clients.
