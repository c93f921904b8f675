# Where a node's CPU goes

**The aim** was the day of `evening-rush.toml` on 0.6 times the CPU of `224d617` and in 13 GiB, and batched transfers at 1.6 times its rate on 0.6 times its CPU.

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
