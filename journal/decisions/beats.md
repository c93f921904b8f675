# Beating together

**The problem.** After [the work on wake-ups](wake-ups.md), the day of `evening-rush.toml` still took about as much CPU as `224d617`, where 0.6 times was the aim, and 14 GiB, where 13 was.

## The cause

Most of the day's CPU is paid for each *entry*, and not for each payment. At night an entry took about 14 wake-ups on its three replicas, half of them the logs' threads', and about 0.7 ms of CPU.
A pass of the event loop took 70 to 90 µs however little it had to do. Half of that was in user space, in a profile with no function over 2%, which we put down to cold caches.

Each leader also kept its own phase. So a node that followed three others was woken three times in a beat, and synced as often as it was allowed to.

## What we tried

`6ab8abf` has each design behind a switch. A fixed layout carried the day's mix at a level rate, on 32 EPYC cores that ran nothing else,
and **the switches changed every 3 s within one run**. The peak had two such windows for each design, and the others one. Each cell has the nodes' cores, the median commit and the p99 of the worst second, in ms.

| | night: 5,300 a second, 4 shards | 60,000, 8 shards | peak: 200,000, 16 shards |
| --- | --- | --- | --- |
| before: beats 1 ms apart | 2.8; 2.0, 3.9 | 7.4; 2.5, 5.0 | 12.3; 4.2, 10.5 |
| 2 ms apart | 1.9; 2.7, 5.1 | 5.9; 2.9, 5.5 | 11.6; 4.5, 12.3 |
| and on a grid that all nodes share | 2.0; 2.4, 4.5 | 6.1; 2.9, 5.7 | 11.7; 4.5, 13.6 |
| and all timers on that grid, with no slack | 1.9; 2.4, 4.5 | 5.8; 2.8, 5.2 | 11.3; 4.2, 9.9 |
| **and a leader's write waits 0.4 ms for others** | **1.8; 2.3, 4.6** | **5.4; 2.7, 5.1** | **11.2; 3.7, 8.1** |
| and clients are read only on the beat, with rests of 0.25 ms and no pause between syncs | 1.8; 2.4, 5.2 | 5.2; 2.8, 5.8 | 10.8; 3.5, 7.2 |
| the bold row at 1 ms, and clients read on the beat | 3.1; 1.9, 4.1 | 7.0; 2.3, 5.1 | 12.4; 4.4, 13.6 |
| likewise at 3 ms | 1.5; 3.2, 7.4 | 4.4; 3.6, 7.5 | 9.5; 4.5, 8.8 |

The longer beat is most of the saving. The grid and the shared sync add a little, and win back the latency: all of it at the peak, and about half at night. **The night's p99 is 0.7 ms worse.**

We kept the bold row, except that only the beat itself is on the grid. Other timers keep their slack, since on a slow machine the grid would add 3 ms to each of them.

Our first version put every node on the grid, and gave any busy node 2 ms. It failed the simulator's test that latency returns to normal after a slow leader has gone, at exactly 1,000 payments a second.
The count of requests never drained after the stall, so a caller that waits for each answer could have been slowed for good. Now only a node with more requests than such a caller can send
is busy, and all others beat as they always did.

## What lost

- **Beats of 3 ms** would have come close to the aim, and added 2.5 ms to the p99 at every load below the peak.
- **Reading clients only on the beat** saved 3%, and added 0.6 ms to the p99 below the peak, probably because a payee's check then starts later.
- **Pinning** a node's event loop and log to one core, or to two, saved nothing on a shared machine.
- **Huge pages for the program's code** saved about 2% at night, side by side on a shared machine, and for all of a small heap 6% more. The first needs linker flags, and the second 70 MB for each idle node.
- We did not build `io_uring` for sockets. At the peak a client's request and answer cost about 20 µs, but entering the kernel and looking up the descriptor are under 2% of the profile. The rest is TCP.

## Memory

We counted live bytes in the allocator. Three nodes each held 1.7 million accounts, after a bulk load and 20 s of payments, with **about 295 MiB live**. One run each.

| | resident, MiB |
| --- | --- |
| before | 650 on the one node that we read |
| a reserve of 32 MiB, for 64 | 555, 540, 546 |
| no pages of 4 MiB in mimalloc | 518, 446, 547 |
| both | 483, 384, 482 |

mimalloc gives each size of page whole runs of 32 MiB, and our heap's thread touches the next free runs ahead of it. So a run that only ever held two large pages was all resident, and the reserve had moved on beyond it.
We kept both. The second is a flag for the C compiler in `.cargo/config.toml`, so a build that sets its own `CFLAGS` goes without it.

## The day

These ran in this order on 32 EPYC cores that ran nothing else, **once each**, and all passed. *Short* is `evening-rush.toml` with 8 million riders and every time multiplied by 0.4.
The new build was `c11638e` with that flag, and with deliveries that wait up to 5 ms for an entry, which came to `main` in another form. It has other changes since `224d617` too, so no difference is this work's alone.

| | nodes' CPU, s | memory, GiB | commit p50, p99 | moving p99 | worst 10 s | settle p50, p99 | the host's delay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| short, `224d617` | 1,044 | 11.2 | 4.2, 34.1 | 52 | 94 | 12, 47 | 52 |
| short | 854 | 7.1 | 3.6, 9.3 | 13 | 13 | 13, 25 | 9 |
| short, `--tls` | 982 | 7.1 | 5.0, **78** | 64 | 138 | 15, 101 | 14 |
| short, `--tls --http` | 1,391 | 9.6 | 14.8, **315** | 440 | 518 | 32, 509 | 6 |
| the whole day | 2,141 | **12.5** | 5.0, 21.5 | 37 | 50 | 16, 40 | **489** |

- **CPU is 0.82 times, and misses 0.6.** The whole day had a busy host and no control. Its 2,141 s compare with 2,322 to 2,370 for [an earlier build](../measurements/three-days.md) on a busier one.
  The peak still takes 11.5 cores. And for a minute after the rush, 5,300 operations a second take 5 to 6: they are spread over 16 shards, so no node is busy, and most get an entry each.
- **Memory met 13 GiB**, in that one run.
- **The commit p99** was 0.27 times the old one on the short day. The whole day missed its 13 ms.
- **HTTP takes 1.4 times the CPU of the binary protocol, which meets the aim. Its p99 is 4 times, which misses it**, and 1.1% of its payments took over 300 ms.

### HTTP and TLS at the peak

At a level peak a node's one HTTP thread was about 80% busy on average, and a second's p99 was 130 to 270 ms. So a node's share of threads is now rounded up, which gives the drill two. **That did not mend the tail.**
We did not capture what the day's payments waited for. The whole machine's 32 cores may have been full, since the nodes alone took 17.5.

The binary protocol with TLS has a poor tail too, and we did not capture why. At a level peak the client threads took 5.6 cores in all, against 2.5 to 3.6 without TLS.
Only a node that is three quarters busy uses that thread, so we suspect that it is full on the four nodes that lead two shards.

## Batches: missed, and slower

`taskset -c 0-13 pennyrail bench --nodes 12 --shards 4 --clients 16 --batch 4096 --duration 10s`, in turn on that machine. Nothing above was meant to help here, and the profile is as flat as [it was](../measurements/cost.md#batched).

| | thousand transfers a second | CPU-s a million | MB at the peak |
| --- | --- | --- | --- |
| `224d617` | 1,078; 1,158 | 10.3, 9.6 | 7,605; 7,432 |
| the new build | 1,000; 1,008 | 11.6, 11.4 | 5,811; 5,885 |

That is **0.9 times the rate**, where 1.6 was the aim.
Some of that may be a recent loss. On one shard, side by side on a shared machine, a draft of these beats on a slightly older `main` took 10.3 CPU-s a million, and `c11638e` with the waiting
deliveries 12.7. Two other pairs showed the same gap.

### A second look found no lasting loss of 20%

We ran `pennyrail bench --nodes 3 --shards 1 --clients 4 --batch 4096 --duration 10s --seed 1` in pairs, side by side on six cores each of a shared virtual machine, with `TMPDIR` in memory.
One set of cores was dearer than the other, so each build had each set equally often. The ratio is the geometric mean over the pairs.

| earlier, then later | CPU-s a million in each pair | ratio |
| --- | --- | --- |
| `c61c1d0`, `80378c7` | 10.8, 12.4; 11.4, 11.0; 11.5, 10.6; 12.0, 12.3 | **1.01** |
| `c61c1d0`, `350bc7a` | 13.0, 15.6; 12.8, 13.8; 12.8, 12.7; 11.9, 15.0; 9.7, 9.8; 10.1, 12.7; 11.3, 11.1; 11.7, 13.2 | 1.11 |
| `0167698`, `350bc7a` | 12.3, 13.1; 10.9, 11.1; 10.1, 11.9; 16.7, 14.0 | 1.02 |
| `224d617`, `350bc7a` | 11.1, 12.9; 12.9, 14.4 | 1.14 |
| `80378c7` with a heap reserve of 64 MiB, and with its own 32 | 12.3, 12.1; 11.6, 11.9; 10.3, 11.7; 10.3, 11.8; 11.9, 11.5; 24.5, 25.3 | 1.05 |

**The noise is larger than the gap that we suspected.** `c61c1d0` alone took from 9.7 to 14.8. Most of that is the kernel's time, chiefly in the thread that first touches new memory: 1.5 to 4.4 CPU-s a million,
while the event loops' own time stayed between 5.7 and 6.6. Four pairs cannot exclude a loss of a tenth.

`350bc7a` may really have been a tenth dearer. It had the smaller reserve but still had mimalloc's large pages, and its event loops took 5,000 to 14,000 page faults a million,
against 2,000 to 7,000 before and 3,000 to 7,000 now. We did not test that cause alone. Nor did we explain the gap to `224d617`, which agrees with the table above.

**The smaller reserve probably costs batches something.** With 64 MiB the rate was higher in all six pairs, by 1 to 24%, and the event loops took about a third of the page faults. The three nodes held about 90 MB more.
We kept 32, since the day met its 13 GiB only narrowly, and these runs are too noisy to set that trade by. It should be measured again on a quiet machine.

## Beats of 3 ms, and one sync for each

[Long beats](long-beats.md) came after these.

A node with four replicas still cost about 0.4 of a core at any load. It made 4.5 passes and two syncs for each beat of 2 ms. Four passes is the floor: propose, take the others' entries, acknowledge them, and commit.

`a990c99c` has five ideas behind switches, which changed every 2 s within one run. Three nodes with four shards were on the disk of a shared VM, beside compilers. Figures are ms of CPU a second for each node's serving threads,
and the commit p50 and p99 of a median second. Like settings differed by about 3%.

| | 5,300 a second | 44,000 |
| --- | --- | --- |
| before | 374; 3.1, 10.6 | 749; 4.1, 12.1 |
| a cache of small blocks in front of the allocator | 363; 3.0, 10.1 | |
| a turn passes over replicas that nothing has touched | 373; 3.2, 11.0 | |
| **no request wakes a busy node before its beat** | 351; 3.2, 12.6 | |
| **any write waits up to 0.4 ms while another group's entry is due** | 351; 3.2, 11.0 | |
| those four | 346; 3.3, 11.5 | 749; 3.8, 11.7 |
| those four, and **beats of 3 ms** | 293; 3.8, 11.3 | 718; 4.3, 10.7 |

We kept the bold ones. The longer beat applies only once commits take 1.5 ms. It adds about 0.5 ms to the median, and the shared sync takes a fifth off the syncs. Waiting 0.8 ms for that sync gained nothing more.

**Two wrong guesses.** The allocator was 8 to 10% of the profile, and idle replicas seemed as much. Removing either gained 3% at most.

**Large entries need nothing here.** At 355,000 transfers a second on one shard, Raft, peer frames and the log were about 2% of the samples of the event loops and the log's threads, outside the kernel, and the ledger 65%. So their copies were left alone, except that a link keeps its input buffer.

**The day.** `short-rush.toml` ran at `--scale 0.5`, with a tenth of its riders and every time multiplied by 0.4, on 16 cores and the disk, once each. The nodes took 377 s before and 335 s after, with a commit p99 of 17.6 and 16.4 ms.
That is **0.89 times, where 0.8 was the aim**, and the later build also has the faster ledger and the edge threads. A node with under 1,100 requests a second is still not busy, so the tail of the day probably gained little.
