# Small machines

**The aim** was the day of `evening-rush.toml` at full size, on machines of 1 or 2 cores, under the ledger's own policy and within
the waits that it must reach. **32 machines carry that day, if the night keeps 12 of them. No number met the waits**: the best p99 was 86 ms, where 25
is the aim. And from the 3 machines that the night needs, its dusk is too steep to follow.

The machines were virtual, with 2 cores and 8 GiB. Their network runs through a tunnel in user space, and their hosts took up to a whole core from
some of them. [packets.md](packets.md) shows that this sets the p99. Real machines should do better; we have not shown it. We left out two servers and several
machines of clients that had been the slowest in trials. Each run was made once, with the clocks measured to be within 40 ms for the rush.

```sh
# As in real-machines.md, with --insecure on every node. We ran four parts on each of 18 or 20 machines of clients.
pennyrail drill prepare scenarios/small-machines.toml --nodes $NODES    # or quiet-hours.toml
pennyrail drill play scenarios/small-machines.toml --nodes $NODES --start $START --part 1/81 --history 1.history
pennyrail drill judge *.history --clock-error 40ms --report rush.json
```

## The rush

40 million accounts, 10,000 clients, and 150,000 transfers and 50,000 reads a second at the peak. Each run began with four shards on 12 nodes. **All three passed**, with
every one of 18.6 million transfers answered and checked.

| machines | 32 | 40 | 64 | must reach |
| --- | --- | --- | --- | --- |
| `commit_ms` p50, p99, p99.9 | 30, **168**, **517** | 22, **100**, **1,069** | 15, **86**, **166** | p99 25, p99.9 100 |
| `handoff_ms.p99` | **537** | **124** | **145** | 100 |
| `longest_gap_ms` | 99 | 89 | 87 | 100 |
| `settle_ms.p99` | **389** | **295** | **335** | 100 |
| missed taps a million | **2,357** | **3,339** | 48 | 100 |
| shards at the peak | 42 | 64 | 65 | |
| the first four splits took, s | 10 to 13 | 7 to 8 | 5 to 9 | |
| node-seconds, and their share of all held throughout | 8,253, 86% | 10,014, 83% | 14,281, 74% | |
| the build was close to | `ec14620` | `7da2f98` | `6290479` | |

Only the run on 40 had `min_nodes = 12`. The others had too short a night to gather, and were still on 15 and 13 nodes at the end. None had the long night that failed below, so
`min_nodes` has not been tried against it. The run on 40 also had a rule
[that we then took out](packets.md#what-lost-taking-the-lead-from-a-slow-machine), and 20 s in which the p99 reached 1.5 s. We tried no fewer than 32.

- **The slowest machine** sets the commits' p99.
- **The reserve's leader** sets the settling's. It takes every top-up, 8,000 a second that no split divides, and that is about all that one such machine can do:
  on 64 machines its own median wait was 73 ms, where the mean of all was 10.
- **The policy takes every machine that there is.** Payments here are slow at any load, so nodes look hot, and shards split until each has about 4,000 operations a second.

## What did not: dusk from three nodes

We ran the same day on 64 machines with no `min_nodes`, and two more minutes of night before it (`37ef30c`). The shards had gathered on three nodes 12 s before dusk. **It failed.**

All four began to split 4 s into the ramp, as they should. But every one of those nodes packed all four copies, which took 19 to 42 s, and by then they were overloaded.
They stayed so, while machines beside them had time to spare: the shards that they kept were split only slowly, and their leads went from one of them to another.
The commits' p99 was 116 s, and the longest wait 206 s. It was 50 s after the load had fallen before the last of the backlog was answered, and two ranges stalled for 6 and 7 s.
Every transfer was answered in the end, and none wrongly. **This is not mended.** We would next move replicas off the night's nodes as soon as their halves have left.

## Midday and night

[`quiet-hours.toml`](../scenarios/quiet-hours.toml) on 32 machines, with `37ef30c`'s change: 40,000 transfers a second, and then night. It passed.

| | shards | nodes in use | commit p99, p99.9 | `handoff_ms.p99` | gap | `settle_ms.p99` |
| --- | --- | --- | --- | --- | --- | --- |
| midday, once it had gathered | 18 | 20 to 27, mostly about **22** | | | | |
| night, 150 s after the load fell | 4 | **3** | | | | |
| the whole run | | 6,730 node-seconds, 53% | **40**, 74 | 65 | 33 | 88 |
| an earlier policy, on 24 machines (`5dcfeaf`) | 11, then 4 | **13**, then 3 | **41**, 59 | 68 | 53 | 76 |

So the policy that follows a rush spends nine more nodes on midday, for the same waits. Another of our clusters disturbed part of the later run.

## The 24-hour day

Four hours of rush on 32 machines, twelve hours on 22 and eight of night, against 32 held throughout. The aim is 60%.

| the night keeps | share | |
| --- | --- | --- |
| 3 nodes | **54%** | if the rush rises from midday, or the operator spreads the shards before it. We ran neither |
| 12 nodes | **64%** | if it may come out of the night within a minute |

These are sums of runs, and 32 is the fewest that we saw *carry* the peak. None met its waits.

## The first attempts

Before the clients' [retries](retries.md) and the [policy](placement.md#what-small-machines-taught-it) were mended, no run carried the rush, and none was judged.

| | servers | what happened |
| --- | --- | --- |
| the rush, `b930969` | 32 | Collapsed at about 85,000 a second |
| `quiet-hours`, `b930969` | 20 | Stalls of 2 to 27 s from 35,000 a second on |
| the rush, with `5dcfeaf`'s change | 52 | Collapsed at about 50,000: the first splits took 12 to 25 s |
| the same, with a ramp of 150 s | 52 | Collapsed at about 100,000 |
| the peak alone, on 32 fixed shards | 52 | Collapsed after 10 s at about 135,000 |

Every collapse looked the same. One leader fell 150 ms behind, its clients took that for a failure and asked its followers, and the cluster never caught up. What tipped that
leader over differed: the wrong shards split, since retries looked like growth; copies were slower than the dusk; or hot shards never split at all.

On 12 machines of **1 core** (`4a9a00c`), a leader with 700 operations a second had 76 to 94% of its core in use. That run collapsed at 10,000 transfers a second, and
**failed**: 12 transfers were never answered, and one range stalled. No answer was wrong. We did not try 1 core again.
