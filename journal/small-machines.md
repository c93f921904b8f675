# Small machines

**The aim** was the day of `evening-rush.toml` at full size, on machines of 1 or 2 cores, under the ledger's own policy and within
the waits that it must reach. **It was missed: no run carried the rush at all**, on up to 52 machines. 40,000 transfers a second
were carried on 13 machines, and the night on 3, with a commit's p99 of 41 ms where 25 is the aim.

The machines were virtual, with 4 GiB a core, and their speeds varied. Their network runs through a tunnel in user space. On a
leader the kernel and the tunnel took about four times the CPU that the ledger did, and on a machine of clients the tunnel is
one thread. Real machines should do better; we have not shown it. Each run was made once.

```sh
# As in real-machines.md, with --insecure on every node and one --part for each machine of clients.
pennyrail drill prepare scenarios/quiet-hours.toml --nodes $NODES    # or small-machines.toml, the rush
pennyrail drill play scenarios/quiet-hours.toml --nodes $NODES --start $START --part 1/4 --history 1.history
pennyrail drill judge *.history --clock-error 50ms --report quiet.json
```

## What worked: midday and night

[`quiet-hours.toml`](../scenarios/quiet-hours.toml) on 24 machines of 2 cores, with the change of `5dcfeaf`: 40 million accounts,
10,000 clients, 40,000 transfers and 13,300 reads a second, and then night. All 8.1 million transfers were answered and checked, with
the clocks taken to be within 50 ms, which we did not measure. Every promise held.

| seconds | transfers a second | shards | nodes in use | p99 of a typical second, ms |
| --- | --- | --- | --- | --- |
| 10-48 | rising to 40,000 | 4 to 11 | 12 to 24 | 38-47 |
| 48-130 | 40,000 | 11 | 24 to 13 | 34-44 |
| 130-200 | 40,000 | 11 | **13**, briefly 14 | 32-38 |
| 210-330 | 4,000 | 11 to 4 | 13 to 3 | 8-26 |
| 330-400 | 4,000 | 4 | **3**, with 3.0 GiB each | 24-26 |

| over the whole run | measured | must reach |
| --- | --- | --- |
| `commit_ms` p99, p99.9 | **41**, 59 | 25, 100 |
| `handoff_ms.p99` | 68 | 100 |
| `longest_gap_ms` | 53 | 100 |
| `settle_ms.p99` | 76 | 100 |
| `missed_taps_per_million` | 0.1 | 100 |

The waits were no worse while replicas gathered than just before. It used 4,628 node-seconds: 48% of its 24 machines held throughout,
but 89% of the 13 that were enough. In so short a run, spreading fast and gathering slowly costs most of what the night saves.

## What did not: the rush

[`small-machines.toml`](../scenarios/small-machines.toml) is that day with no thresholds. The first four runs were stopped once they
had collapsed, and the last lost two of its histories. **None was judged**, so these are one machine of clients' live figures.

| | servers, machines of clients | what happened |
| --- | --- | --- |
| the rush, `b930969` | 32, 12 of mostly 3 cores | p99 of 75-316 ms on the ramp. Collapsed at about 85,000 a second |
| `quiet-hours`, `b930969` | 20, 4 | Stalls of 2 to 27 s from 35,000 a second on; 23 shards |
| the rush, with `5dcfeaf`'s change | 52, 12 of 6 or 8 cores | Collapsed at about 50,000 a second: three of the first splits took 12 to 25 s, and the fourth was aborted |
| the same, with a ramp of 150 s for 60 | 52, 19 of 20 | p99 of 42-90 ms up to 75,000 a second, on 32 nodes; 100-300 ms above that. Collapsed at about 100,000 |
| the peak alone, 32 fixed shards, 20 million accounts | 52, 18 of 20 | p99 of 350-400 ms at about 135,000 a second. Collapsed after 10 s |

**Every collapse looked the same.** One leader passes 15,000 to 20,000 operations a second, and its passes take 100 to 300 ms. Its
clients take 150 ms of silence for a failure, and ask the followers, who send them back. Leaders then count several times the real
load, the clients' tunnels saturate, and every shard is slow. With 10,000 clients that each make a few calls, none learns that the
node is only slow. The rush never recovered while we watched, and splitting did not end it. How much of that is the ledger's
retries and how much the clients' machines, we did not separate.

What tipped the first leader over differed:

1. **The wrong shards split.** Retries after a stall looked like growth, so shards of 5,000 a second split while those of 14,000 waited
   for those copies. And new replicas went to busy leaders, because those were in no copy. `5dcfeaf` mended both, and
   `quiet-hours` went from the second row above to the run that worked, though it also had more machines and larger clients.
2. **Copying is slower than this dusk.** A night's shard has 10 million accounts, and splitting it took 6 to 25 s. The scenario's
   load rises from 4,000 to 50,000 a second in 22. Looking ahead began the splits 3 s into the ramp, and that was not enough.
3. **Heat says too little near the limit.** In the slow ramp two shards reached 16,000 a second with their threads 30-60% busy, and
   never stayed hot for the 3 s that a split needs, while their neighbours had split at half that. Meanwhile replicas *gathered*,
   since growth of 1% a second is not seen as a trend. The first turned out to be a bug. [placement.md](placement.md#what-small-machines-taught-it) has the cures for
   both, and for the dusk.
4. **The reserve's shard** takes every top-up, 8,000 a second that no split divides. It was probably the one leader at 19,000 in the last run.

The third run also had a hot leader move itself from node to node, taking its heat along. `9ad9d5c` stops that, and has run only in the simulator
and on one machine.

## The 24-hour day

Four hours of rush on N machines, twelve on 13 and eight on 3 come to (4N + 180) / 24N of N held throughout. That is under the aim of
60% for any N from 18 up: 40% at 32, and 31% at 52. **But N is not known**, since no number of machines met the waits at the peak, and the
13 did not meet the p99 either. Nor are there node-seconds for the rush. So the saving is measured, and the aim is not shown.

## The first look

These were made on `4a9a00c`, before any of the above, with smaller numbers of accounts.

| | what happened |
| --- | --- |
| 12 machines of **1 core**, a quarter of the rush | A leader with 700 operations a second had 76-94% of its core in use, and the p99 was 35 ms. It collapsed at 10,000 transfers a second, and **failed**: 12 transfers were never answered, and one range stalled. No answer was wrong. We did not try 1 core again |
| 8 of 2 cores, the same | It passed with a p99 of 85 ms, and split once: its threads never looked busy |
| 3 of 2 cores, 4 fixed shards | p99 of 9-21 ms at night, and 27 ms at 35,000 operations a second |
| 8 of 2 cores, 8 fixed shards | p99 of 28 ms at only 14,000 operations a second, and about 60 ms at 40,000 |

Three machines did better than eight. We take the cost to be packets between nodes, of which a gathered cluster sends few. On the eight,
at 45,000 transfers a second, spacing deliveries four times wider gave a p99 of 62 ms; entries 3 ms apart as well gave 41; and passes 1 ms
apart besides gave 38. The unchanged run was cut short, at 47 and 72 ms in two seconds. Entries and deliveries now follow the time that a commit takes.
