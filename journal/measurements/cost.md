# Where a node's CPU goes

**The aim** was the day of `evening-rush.toml` on 0.6 times the CPU of `224d617` and in 13 GiB, and batched transfers at 1.6 times its rate on 0.6 times its CPU.
**None was met.** Memory came close, at 13.4 GiB. CPU and the batched rate did not improve.

The load below is the fixed layout of [speed.md](speed.md), for 14 s: 150,000 transfers and 50,000 reads a second on 12 nodes and 16 shards. The machine had 32 EPYC cores and ran nothing else.
Cores are counted from `/proc/PID/task/*/schedstat` over 3 s of the plateau. Each row is one run.

## The profile

The nodes used 13.1 cores, or 66 µs an operation.

| | share |
| --- | --- |
| `send` to clients, which on loopback includes the client's side of TCP | 26% |
| `recv` and `epoll_wait` for clients | 5% |
| `send` and `recv` between nodes | 9% |
| the log's thread: a write and a flush for each sync | 13% |
| the event loop's and the client thread's rests between passes | 6% |
| the rest, nearly all in user space, of which the ledger is the largest part | 41% |

So the clients' packets alone are half of what the aim allows. **We did not build `io_uring`.** It would save entering the kernel, looking up descriptors and `epoll`,
which together were about 5%. It would not save TCP's own work, and it needs `unsafe` code and a second path for the containers that forbid it.

## One thread or two

| | cores | `commit_ms` p50 | p99 |
| --- | --- | --- | --- |
| `224d617` | 13.4 | 4.1 | 62 |
| a thread for clients | 13.1 | 4.4 | 38 |
| and passes 400 and 500 µs apart, for 200 | 12.6 | 5.0 | 45 |
| the event loop serves clients itself | 11.1 | 3.5 | **144** |
| and passes 500 µs apart | 10.5 | 4.1 | **230** |
| and entries 2 ms and syncs 1 ms apart | 9.2 | 4.8 | **179** |
| each node held to one core, at 0.4 of the load: a thread for clients | 8.3 | 2.8 | 28 |
| likewise, the event loop alone | 7.7 | 2.6 | 30 |

One thread is cheaper, but a node that leads two shards then fills its core while others are idle. So **a node has one thread for both only when it has one core**, where that saves 7% and
costs nothing that we could see. We did not measure two cores.
The longer intervals, and one thread on many cores, were switches in a build that we did not commit.

## Fewer syncs and entries

With the [narrow accounts](../decisions/store.md#narrow-accounts-and-one-cache-line-a-search), on another such machine. Its host held the cores back for about 4% of the time, and each run has slow first seconds.

| | cores | `commit_ms` p50 | p99 |
| --- | --- | --- | --- |
| `224d617` | 12.8 | 5.0 | 50 |
| syncs 0.5 ms and entries 1 ms apart, as shipped | 11.4 | 9.5 | 56 |
| syncs 1 ms apart | 12.6 | 5.3 | 66 |
| and entries 2 ms | 11.9 | 8.4 | 74 |

These runs cannot tell the settings apart. The one that should have synced most synced least, so its disk or host was probably slow, and its 11.4 is no gain. We changed nothing.

## Batched

`taskset -c 0-13 pennyrail bench --nodes 12 --shards 4 --clients 16 --batch 4096 --duration 10s`, in turn.

| | thousand transfers a second | CPU-s a million | MB at the peak |
| --- | --- | --- | --- |
| `224d617` | 1,055; 1,042; 1,044 | 11.4, 10.7, 11.0 | 7,501; 7,360; 7,444 |
| narrow accounts, and tables of cache lines | 1,037; 1,071; 1,065 | 11.4, 10.7, 10.9 | 6,825; 6,813; 6,813 |
| on the first machine, once: `224d617` | 1,111 | 10.3 | 7,554 |
| there, narrow accounts in `hashbrown`'s tables | **807** | **14.5** | 7,130 |

So the new tables only **won back a loss**. Much of it came before the narrow accounts: two pairs of runs on a crowded machine gave 14.3 and 13.6 CPU-s a million without them, against 10.5 and 11.4 for `224d617`.
We suspect the keyed index, which added loads to every search, but did not bisect. The ledger is still about half of the profile, and that half is flat.
We did not build one log of history for each shard, nor a batch that stays whole: [peers.md](peers.md#what-stands-in-the-way) still says what stands in the way.

## The day

One run of `evening-rush.toml` at full size passed, with a commit p99 of 10.8 ms. Its nodes took **13.4 GiB and 2,600 s of CPU**. `224d617` took 20 to 22 GiB and 2,200 s on other machines, and we did not run it on this one.
At a fifth of the size, side by side on a crowded machine, the two took 7.1 and 9.6 GiB, and 517 and 490 s. That was before the heap's reserve was halved.

- **Memory.** The six nodes that load the accounts reach 1.1 to 1.3 GiB, and the others about 1. A busy node still gives nothing back.
- **The night is dear.** After the rush, 5,300 operations a second took 4.8 to 5.6 cores, where the peak's 200,000 took 13. The event loops and the logs' threads each woke about 40,000 times a second or more.
  At that load nearly every payment and every delivery is probably an entry of its own, with three syncs and four packets. That is where we would look next.

[wake-ups.md](../decisions/wake-ups.md) has what we found there.
