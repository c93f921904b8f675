# Letting a quiet node sleep

**The problem.** A node with 20 payments a second took about a tenth of a core, so 1,000 could not run on 32 cores. The aim was 0.025. **It takes 0.046, which misses that.**

## Where it went

32 nodes with 32 shards ran on 8 cores of a shared VM, with data in memory, in a build without LTO. We timed each pass of the event loop by what had woken it.
Any pass cost 70 to 200 µs, and a thread that only woke and slept again 30 to 70. The profile was flat. So the cost is the number of wake-ups.

| for each node | cores | the loop's wake-ups a second | other threads' | TCP segments | threads | heap, MB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.083 | 580 to 630 | 290 | 660 | 20 | 18 |
| skipped ticks, entries for heartbeats, sparse samples of stalls | 0.065 | 460 | 200 | 600 | 20 | 18 |
| and [receipts that nobody awaits go lazily](../../docs/internals/receipts.md) | 0.046 | 325 | 125 | 400 | 21 | 18 |
| and idle threads end, and free memory goes back; on 128 nodes | 0.048 | 310 | 110 | 380 | 15 | 15 |
| with no load: before | 0.045 | 216 | 167 | 260 | | |
| with no load: after | 0.020 | 128 | 41 | 190 | | |

Each is one run, and a busier host made the third row 0.058. The drill's own questions are in these figures: 0.005 of a core in the first two rows and the fifth, and 0.001 to 0.002 in the others.

## What was built

- **Ticks are skipped, and not removed.** Raft's timers and a dozen features were written for ticks. Giving each a deadline of its own would make every forgotten deadline a hang. Instead Raft says how many ticks it can do without,
  those are counted afterwards, and everything else runs at most 70 ms late. A follower gives up on its leader at the same tick as before.
- **An entry stands for a heartbeat**, if every member has acknowledged all earlier ones. So a follower learns of the last commit after 50 ms, where it was 25 on average.
- **A node's leaders send heartbeats in the same tick.** That gives one packet for each pair of nodes with no new message, so it works beside 0.1.0 too.
- The sampler of stalls wakes 9 times a second, for 100, until it sees one. The flight recorder reads the kernel's counters after 4 ms of work, and not after nearly every pass. Links are swept once a second unless one is being opened.

Two mistakes came out later. A paused node counted the ticks that it had meant to sleep through, which left a leader that was paused with it too little time. And a node that had just found itself slow went on skipping, and so handed over late.

## What lost

- **Syncing on the event loop** (`ff687dc5`) saved 13% with data in memory. It would need a second thread to take over when a disk hangs.
- A cache of small blocks, and turns that pass over idle replicas (`a990c99c`), saved 3% together.
- Without randomised addresses a node took 4% less, which is within the noise. LTO saved 11%, and the release build has it.

## Fewer packets that nobody waits for

We counted the packets of 250 processes under the load of `scenarios/thousand-on-one.toml`, which is about 5 payments a second for each node, with holds and three zones. Of a node's 150 a second, 32 were entries and their answers,
32 heartbeats and their answers, 18 probes, 14 letters, 13 payee checks, 11 gossip, 8 calls to other zones, and 7 questions about the time.

Five clusters of 32 nodes then ran side by side at that load, from one build with a switch for each change. These are a node's milliseconds of CPU a second, in three runs. Equal builds differed by up to 3%.

| change | runs | gain |
| --- | --- | --- |
| none | 28.0, 28.1, 32.8 | |
| **a quiet node probes less, and posts nothing to its partners** | 25.2, 26.0, 29.4 | 9% |
| **it times one zone while that is near, and sends no empty gossip** | 27.6, 27.7, 32.3 | 1.5%, which is within the noise |
| a follower answers every other heartbeat (`60ead2a7`) | 27.4, 27.8, 31.6 | 2%, likewise |
| all three | 24.6, 24.9, 28.5 | 12% |

The price of the first is that a neighbour which has stopped may lose a quiet node's envelopes for 0.2 s longer. The third was dropped, since it leaves less slack before a follower counts as silent.
**At 20 payments a second, entries dominate, and a node still takes 0.05 of a core on a busy host.**

**The third's small gain corrected our model.** It removed wake-ups that come just after another, and those are cheap. The dear ones follow milliseconds of sleep, when every cache is cold: even a stub in the C library then takes about 1 µs.
Three tries followed from that, and none was kept.

| try | result |
| --- | --- |
| the program's code in huge pages | 27.4 against 29.4, in one pair of runs, one after the other. A pair with no difference gave 29.7 and 27.5. |
| each node pinned to one core | 25.8 against 27.3, within one run, and only by making fewer passes. |
| a *pulse*: all nodes send heartbeats, letters and gossip on the same multiples of 50 ms (`fe5053f7`) | Side by side, in one run each: 25.5 against 28.6, and 30.6 with the nodes out of phase. At 20 payments a second, 51.0 against 55.0. |

The pulse is worth another look. It was dropped for two reasons. Simulated machines that become 1,000 times slower kept a range sealed for over 2 s in 10 seeds of 16, against 3, probably for its extra heartbeats.
And 250 nodes on 8 cores had waits of seconds from the start of their one run, though 200 ran well twice, at 21.3 and 22.1.

## What is left

About 30 entries a second remain, and each takes nine wake-ups on its three nodes. At this machine's prices that alone is about 0.025 of a core. Meeting the aim therefore needs fewer copies made at once,
or payments that wait for each other. We built neither: the first gives up slack, and the second would multiply a lone payment's wait.

## Format 6: the aim of 0.015 is missed too

`thousand-on-one-light` ran at a fifth of its size on ten cores, without LTO, while compilers had the other 22 and shared the cache. It is one run, and the drill's questions are in the figures.

| | a node's ms of CPU a second | its own memory |
| --- | --- | --- |
| the peak: 2.6 payments a second and one replica for each node | about 27, of which the event loop has 23 | 22 MB |
| the night: 10 shards among 200 nodes | about 15, and 11 on a node with no replica | 29 MB |

So 1,000 nodes fit in memory, and need about 27 cores at the peak. A pass of the loop cost about 0.2 ms, and there were 105 a second. These are the packets that a node received in a second at the peak:

| heartbeats and answers | entries and answers | shipping's polls | letters | gossip | the time | probes | other zones | the drill |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 19 | 17 | 11 | 7 | 5 to 11 | 7 | 5 | 4 | 2 |

It also had 12 syncs. No kind is over a quarter, and no function had over 2% of the samples but the kernel's switching. [Scouts](scouts.md) and [bug 1610](../bugs/1610-a-slow-store-makes-nodes-read-certificates.md) took away most of the fence's cost, and nothing else was changed. These were weighed, and not built:

- **Silent idle groups.** A dead leader would be noticed only once a caller had waited for it, which adds a timeout to each failover. At this load few groups are idle.
- **Polls that wait for letters' packets.** Three polls of five hops each way would take seconds, and a cut may be 5 s old.
- **Rarer trial marks.** They are 0.8 ms a second, and `/readyz` would learn later that a node cannot write.

Shipping itself kept up in the simulator: with 256 shards that wake, split and merge beside a slow store, the newest cut was never over 1.3 s old. It was not timed on real processes.

## Quiet nodes, as tuned in `7e23de0a`

A wake-up costs a quiet node more than the work that it brings, so the node avoids them.

- **Ticks.** Raft's timers count ticks of 10 ms. A node sleeps through those at which no timer would fire, and counts them when it wakes. Its other periodic work then runs every 50 to 70 ms.
  It skips none while a request waits for a leader, a group is changing, a sync is slow or a link is lossy, nor in the first half second in which it cannot serve.
- **Heartbeats.** An entry stands for a heartbeat while every member keeps up. A node's idle leaders send theirs together, so each other node gets one packet for them all.
- **Letters** for a partner in replication wait for a heartbeat or its answer. A post may be 33 ms late, if that saves a wake-up.
