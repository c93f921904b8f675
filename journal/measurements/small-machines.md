# Small machines

**The aim** was the day of `evening-rush.toml` at full size, on machines of 1 or 2 cores, under the ledger's own policy and within the waits that it must reach.
**32 machines carry that day, from a night on 6 or 7.** **They miss the commits' p99, 46 to 94 ms against 25, and the settling's, 151 to 303 against 100.** Two runs of four met the other four figures for waits; on noisier machines one missed two of those, and the last all four.
A much slower machine among the night's [still costs minutes](#slow-machines-among-the-nights).

The machines were virtual, with 2 cores and 8 GiB. Their network runs through a tunnel in user space, and their hosts took up to a whole core from
some of them. [packets.md](packets.md) shows that this sets the p99. Real machines should do better; we have not shown it. Each run was made once.

```sh
# As in real-machines.md, with --insecure on every node. We ran four parts on each of 18 to 30 machines of clients.
pennyrail drill prepare scenarios/long-night.toml --nodes $NODES    # or small-machines.toml, or quiet-hours.toml
pennyrail drill play scenarios/long-night.toml --nodes $NODES --start $START --part 1/121 --history 1.history
pennyrail drill judge *.history --clock-error 60ms --report rush.json
```

## The day after a long night

[`long-night.toml`](../../scenarios/long-night.toml): 40 million accounts, 10,000 clients, 140 s of night, and then in one minute up to 150,000 transfers and 50,000 reads a second.
All three runs were on the same 32 machines, with none left out, and **passed**: 19 million transfers were answered and checked in each.

| | before | mended | mended, with the [crest](#what-mended-it) | must reach |
| --- | --- | --- | --- | --- |
| nodes at dusk | 3 | 7 | 6 | |
| the first four splits took, s | 6.8 to 10.2 | 3.8 to 6.4 | 4.0 to 5.1 | |
| worst p99 of a second, in the ramp's first 30 | 644 | 117 | 91 | |
| `commit_ms` p50, p99, p99.9 | 11, **98**, **296** | 9, **46**, 70 | 13, **55**, 88 | p99 25, p99.9 100 |
| `handoff_ms.p99` | **322** | 76 | 80 | 100 |
| `longest_gap_ms` | **271** | 33 | 27 | 100 |
| `settle_ms.p99` | **178** | **151** | **181** | 100 |
| missed taps a million | **961** | 68 | 20 | 100 |
| shards at the peak | 37 | 42 | 41 | |
| node-seconds, and their share of 32 held throughout | 8,059, 60% | 8,773, 65% | 8,774, 65% | |
| machines of clients, and the p99 of their own lag | 20, 22 | 30, 12 | 30, 15 | |
| seed, and the clocks' error in ms | 1, 31 | 1, 53 | 2, 86 | |
| the build was close to | `3143675` | `cf92103` | `9fd13f0` | |

**The old build passed here too**, so we did not repeat [its failure](#what-did-not-dusk-from-three-nodes): its three nodes were faster this time, and finished their copies just as they were overloaded.
It also had fewer machines of clients, which is about 10 ms of its p99. The builds had a few extra log lines and no link-time optimisation. A second cluster of ours ran beside the third run.
Two runs of `c0f0bbe` never began, because their clients took over 40 s to connect.

**A fourth run, of `e59c51f` on 32 other machines, passed and was much slower**: `commit_ms` 18, **94**, **171**; `handoff_ms.p99` **156**; a gap of 92; `settle_ms.p99` **289**; and 57 missed taps a million. It had 6 nodes at dusk,
41 shards at the peak and 8,646 node-seconds. At the peak the hosts took 14 to 35% of a core from each server, and 51% from one. That may be the whole difference, but we ran no control.

**A fifth, of `4ada74d` on yet others, passed and missed every figure for waits**: `commit_ms` 20, **81**, **169**; `handoff_ms.p99` **213**; a gap of **166**; `settle_ms.p99` **303**; and **219** missed taps a million. It had 7 nodes at dusk,
37 shards at the peak and 8,847 node-seconds, and the clocks were within 34 ms. The hosts took 17 to 41% of a core from all servers but one. The gap and the worst seconds came with one split, 40 s into the ramp,
which a fully loaded leader took 7.7 s over. The next longest gap was 70 ms.

## What mended it

We logged every node's load, and each copy's window, through the first of those runs.

| what we saw | cure | script |
| --- | --- | --- |
| A race kept one parcel under way, and not eight, about half of the time. It waited for any voter that was 8 entries behind, and on this network one usually is. | A hurried copy keeps its window. | none: it shows only in time |
| Each of three nodes packed 20 million records while its own load went from 4,000 to 10,000 a second. | Gathering stops at 24 million accounts a node, and a node that merges take beyond that gives a replica away. | `room-for-dusk`, `crowded-night` |
| The next split waited 4.5 s for a new trend. | A shard keeps its trend across a split. | none |
| Replicas gathered at the peak, on fast nodes that looked cool. Those then had the worst seconds, of 200 to 335 ms. | Nothing merges or gathers on a *crest*: for four `merge_after`s after a rise. | `crest` |
| By reading, and in the simulator: an overloaded node gets no more done each second, so its load never looked steep, or even large. Its leads went round among its like. | A *swamped* node races. It goes by its queue. A strained node is slower to be given a lead. | `swamped` |

**24 million is a constant**, from these machines' rate of about a million records a second for each copy. We did not make nodes measure it. So a far larger ledger keeps more nodes at night than its
memory needs, unless it has a `split_above`.

**What we did not keep, or did not build.**

- *Cheaper packing.* It was about a third of the core thread during a copy. Three rewrites of the inner loop gave 73 to 104 ns an account, against 80.
- *Followers that do not pack.* It would save two thirds of that. But a new leader would have to start the copy again, and replicas would no longer hold the same state. Six nodes halve it for nothing.
- *Fewer passes, entries and deliveries.* We held the peak on 32 fixed shards, and changed settings every 10 s, twice through eight of them. The slowest cut the threads' work from 35% to 18%, and what the hosts
  took from 21% of a core to 7%. But the median of the seconds' p99 stayed between 69 and 83 ms in all eight, and the nodes would have looked cooler than they are.

## What stands in the way

- **The tunnel.** At the peak a node that led nothing used 0.3 of a core. One that led 6,000 operations a second used 1.2, of which the ledger was 0.3, and that load is nearly all clients' packets.
  At night on six nodes the p99 is 8 to 15 ms.
- **Settling** waits for its turn: a shard delivers to 16 others every 25 ms, so with 41 shards a receipt waits up to 75. And the reserve's leader takes 8,000 top-ups a second that no split divides. In the two mended runs
  36% and 66% of its payments took over 25 ms there, against a few percent elsewhere. We did not try closer rounds.

## Slow machines among the night's

To look for the old failure we ran `58351c7` once more, and from 5 s before dusk to the end took 60% of a core from each of the seven nodes in use. **It passed**, with no stall, **but payments waited for minutes**:
the commits' p99 was 14 s, the longest wait 147 s, and 9% of taps were missed. The same run of the old build never began, so we have nothing to compare.

- Three of the first splits took 4 to 6 s. The fourth took 33. Its leader, the slowest of the seven, was overloaded within 3 s; its core thread then got a tenth of a core, and passes of 300 ms cost it the lead.
  Each next leader met the whole backlog, and fared the same. Once that split was through, the shard split twice more within 20 s.
- Another leader was swamped all through the peak, and never split, since no node of the full cluster was cool. Now any node that leads less will do (`swamped-in-a-full-cluster`). And a leader that inherits
  a split hurries it. **Neither has run on these machines.**
- *Handing a swamped node's lead to an idle follower* (`c0f0bbe`) looked like the cure for the first. But a node cannot tell a slow machine from a swamped cluster. In eight simulated rushes on equally slow nodes a third fewer
  payments were done, and in the one that we traced every leader fled in place of splitting. We took it out (`e59c51f`). **So this is not mended.**

## Earlier: the rush from a short night

`small-machines.toml`, which begins with four shards on 12 nodes. **All three passed**, with every one of 18.6 million transfers answered and checked. For these runs we left out two servers and several
machines of clients that had been the slowest in trials. The clocks were within 40 ms.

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
Every transfer was answered in the end, and none wrongly. That run is now `long-night.toml`.

## Midday and night

[`quiet-hours.toml`](../../scenarios/quiet-hours.toml): 40,000 transfers a second, and then night. All three runs passed. The last had a midday of 220 s, and the others of 160.

| build, and machines | shards | nodes at midday, once gathered | at night | commit p99, p99.9 | `handoff_ms.p99` | gap | `settle_ms.p99` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| close to `9fd13f0`, 32 | 17, then 4 | **16** | **6** | **28**, 44 | 45 | 31 | 53 |
| with `37ef30c`'s change, 32 | 18, then 4 | about 22 | 3 | **40**, 74 | 65 | 33 | 88 |
| `5dcfeaf`, 24 | 11, then 4 | 13 | 3 | **41**, 59 | 68 | 53 | 76 |

In the last run the morning's splits used all 32 nodes, and it took three minutes to come down to 16. Other clusters of ours ran beside the two later runs.

## The 24-hour day

Four hours of rush on 32 machines, twelve hours on 16 and eight of night on 6 are **48%** of 32 held throughout. With the 22 of the earlier midday it would be 57%. The aim is 60%.

These are sums of runs. 32 is the fewest that we tried at the peak, and they carry it without meeting all of its waits. We did not run a rush that rises from midday.

## The first attempts

Before the clients' [retries](../decisions/retries.md) and the [policy](../decisions/placement.md#what-small-machines-taught-it) were mended, no run carried the rush, and none was judged.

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
