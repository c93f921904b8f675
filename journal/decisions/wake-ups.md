# Waking less often

**The problem.** The day of `evening-rush.toml` was to take 0.6 times the CPU of `224d617`, and [the first attempt](../measurements/cost.md) gained nothing.
At night 5,300 operations a second took about five cores.

## The cause

We counted each thread's wake-ups and CPU time in `/proc/PID/task/*/schedstat`. *The night* below is the day's mix at 5,300 operations a second, on 12 nodes and a fixed
layout of 4 shards. *The peak* is 200,000 a second, from 10,000 clients, on 16 shards.

At night the nodes woke 94,000 times a second, or **18 times for each operation**, and used 3.85 cores: 40 µs a wake-up. The profile was flat apart from the scheduler, at 28%.
On a virtual machine a thread that sleeps halts its core, and then starts again with cold caches. So we counted wake-ups, and stopped looking for slow functions.

Many of them did nothing. Every pass was followed by a rest of 200 µs, and every sync by a pause, and at night nearly all of those ended with no work. A request woke the client thread,
which woke the event loop, which then waited for its next entry anyway. A leader woke for its own sync, and could do nothing until a follower answered.

## What we tried

`4237874` has each design behind a switch. These are **one run each**, of 10 s, on 32 EPYC cores that ran nothing else. Cores are the nodes', over 4 s. Our script failed to find
the processes of `224d617`, so its cores are from [earlier runs](../measurements/cost.md) on such machines.

| | night: cores | commit p50, p99, ms | peak: cores | commit p50, p99, ms |
| --- | --- | --- | --- | --- |
| `224d617` | about 5, with more shards | 2.1, 4.0 | about 13 | 5.2, 56 |
| **A**: no idle rests, thrifty replication, deferred deliveries, the loop serves a few clients itself, entries 2 ms apart | 1.93 | 2.4, 4.5 | 12.8 | 4.2, 8.7 |
| A, with entries 1 ms apart | 2.68 | 1.7, 3.3 | 12.3 | 3.9, **45** |
| A, with a client thread always | 2.15 | 2.6, 4.7 | | |
| A, with a client thread never | | | **9.7** | 3.6, 7.3 |
| A, with rests of 400 and 500 µs under load | | | **10.7** | 4.5, 8.2 |
| A, without thrifty replication | 2.25 | 2.4, 4.5 | 13.1 | 4.0, 7.4 |
| A, with followers that apply every 8 ms | 1.89 | 2.4, 4.7 | 12.5 | 4.0, 8.0 |
| A, with the log on `io_uring` | **1.53** | 2.4, 4.6 | **10.4** | 3.7, 7.0 |
| A, with syncs 1 ms apart, in a run whose disk was slow | | | 11.9 | 8.2, 28 |

## What we kept (`82acfed`)

All of it is in the driver, so the simulator's runs did not change.

- **The event loop serves clients until it is three quarters busy**, and then lends them to the client thread. One thread was known to be cheaper, and to
  [ruin the tail](../measurements/cost.md#one-thread-or-two) of a node that leads two shards. Now only such a node pays for the second.
- **It is not woken for what it could not use yet**: a request while an entry is being gathered, or its own sync before any follower has answered.
- **A thread rests only after a pass that found several events**, and then for 400 µs. The log's thread pauses only when another sync is waiting.
- Timers fire up to 0.5 ms late, so that most share a pass with a packet. They used to be rounded up to a millisecond.

## What lost

**The log on `io_uring` was the largest gain, and we gave it up.** The event loop submitted each write with `RWF_DSYNC`, and the log needed no thread. That saved a fifth, and
not by hiding work in the kernel's threads: the whole machine went from 2.4 cores to 2.0 at night, and from 20 to 17 at the peak. But both our own fault tests and the
outside check fail and hang a disk by replacing `fdatasync`, which such a log never calls. The code that decides when money is durable would have had no fault test. It also needs `unsafe`,
a second path for containers, and a way to keep the folder locked until a dead process's last write has landed. With faults injected at the block device, it would be worth building again.

**Thrifty replication** sent an entry at once only to the follower that had last answered first. The other got twelve at a time, or all at once when a commit was late. It saved 14% at night and
2% at the peak. But when its chosen follower is a slow one, a payment waits for the hedge: the scripts `stuttering-leader` and `lossy-leader` allow no commit over 3 ms, and had 6 and 5.

**Entries 1.5 or 2 ms apart** saved over a quarter at night, and made the night's commits slower than before. At 1.5 ms the simulator's limits of 3 ms failed too.

**Deliveries that wait up to 4 ms for an entry** saved about 15% of the night's wake-ups, on a crowded machine. With them a transfer took 6.5 ms to settle, against 4.3 for `224d617`.

**Followers that apply lazily** gained nothing that one run can show. We had expected warm caches to matter, but the follower wakes and syncs all the same.

## The day: still missed

This is `evening-rush.toml` with 8 million riders and every time multiplied by 0.4, in turn on 32 EPYC cores that ran nothing else. **There was time for only two runs of the new build.**
It also has the other changes of its day, fees and holds among them, so no difference is this work's alone.

| | nodes' CPU, s | commit p50 | commit p99 | worst 10 s | moving p99 | settle p50 | nodes in use at the end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `224d617` | 1,048; 1,063; 1,061 | 3.6, 4.9, 4.3 | 34, 38, 25 | 95, 59, 69 | 78, 59, 48 | 10, 13, 11 | 9, 8, 10 |
| about the parent of `6c2917e` | 1,002; 978 | 4.2, 4.8 | 9.4, 13.7 | 11, 36 | 11, 19 | 13, 14 | 12, 12 |

So the CPU is **0.92 to 0.94 times**, where 0.6 was the aim and we had expected 0.7. The commit p99 is 0.28 and 0.41 times the old median. The median commit is no better, and settling is about 2 ms slower.

We did not find out why the day gained so much less than the fixed layouts. Side by side with the build just before it, on a crowded machine, this work alone took 0.85 times the CPU at night on 16 shards,
0.95 on two cores, and the same on one, where there never was a client thread. **Our guess** is that at the peak most nodes lend their clients out in some burst and never take them back, since the two
threads' shares then add up to more than 0.65. No counter shows that yet. The night also lost most of its gain with the three designs that cost latency.

## Batches: also missed

On a leader, applying entries is two thirds of the time, and the ledger alone over half. Nothing in it stands out: finding an account, the largest part, is 14%. `6c2917e` tried two ways to avoid work, with
`taskset -c 0-13 pennyrail bench --nodes 12 --shards 4 --clients 16 --batch 4096 --duration 10s`, in turn on that machine.

| | thousand transfers a second | CPU-s a million |
| --- | --- | --- |
| `224d617` | 908, 964, 998 | 13.3, 11.6, 11.2 |
| neither | 1,150; 953 | 9.8, 12.1 |
| the leader applies the batch that it proposed, and does not decode its entry | 1,048; 964 | 11.2, 12.2 |
| archive files of four times the rows, so that an account is marked less often | 1,036; 1,060 | 14.6, 14.1 |

The first is lost in the noise, and the second costs more CPU and 1.4 GB more memory, so both were removed. The aim of 1.6 times the rate needs
[a different layout of history](../measurements/peers.md#what-stands-in-the-way), which we did not build.
