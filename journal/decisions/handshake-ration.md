# Rationing handshakes, and a shorter relay

**The problem.** A stall of 200 ms at the peak made 1.3 to 2 seconds' worth of payments late, meaning over 100 ms. Each HTTP caller whose connections are all waiting opens another.
The handshakes cost 0.6 ms each over both ends, and keep the nodes late, so the callers open yet more. Our own packages can size their pools, but other people's callers stay greedy.

**Nothing here ran at full size,** where [later runs](../measurements/faults-at-full-size.md#two-trials-that-gained-nothing) showed neither a gain nor a cost of the ration. Unless a row says otherwise, runs had 3 nodes, 4 shards, 2,500 clients and 50,000 calls a second over HTTPS, with no holds and no LTO. They shared 8 cores with the generator, on a crowded virtual machine.
Several runs were spoilt by compilers on the same cores, and are named so.

## The ration

Each figure is one run with one stall, and the variants alternated. The last column ran later, when the cores were free of other work.

| | seconds' worth of late payments | new connections | the same, on quiet cores |
| --- | --- | --- | --- |
| every hello at once | 1.26, 1.75, 1.29 | 8,450 to 9,900 | 0.55; 5,400 |
| beyond 200 a second, a random delay under 750 ms | 0.42, 0.34 | 3,900 to 4,000 | |
| the same, and each connection that brings a request at once lets another go | **0.99**, 0.29 | 6,700 and 3,000 | |
| **the same, but not while the node is behind** | not run | | 0.25, 0.27, 0.24; 3,000 to 3,100 |

About 0.2 is the floor: the stall's first half, and its backlog. The gain comes from the callers' own rule. While one dial is under way they begin few others, so a delayed hello stops the pool from growing.

- **Why a random delay.** A queue that is served at a fixed rate has no bound on the wait, and the door's last-in, first-out order would starve its oldest. A delay drawn for each hello spreads a crowd of any size evenly, and bounds the wait.
- **Why the reward.** A caller with no connection at all must not wait behind spares, as when a load balancer fills a new node. Nothing in a hello tells them apart. Nor does the address: with 12 nodes, a spare mostly goes to a node that has never seen its caller.
  But a needed connection brings its request with the handshake's last message.
- **A wrong guess.** We expected that to be enough. But during the backlog a spare also finds a request waiting, so the rewards came just when they did harm, and one run of two tipped over. Hence the last row.
- **The price.** At a node that is behind, a crowd that does need its connections is spread over 750 ms too. A lone caller at another address is not, unless other lone callers have used up the ration. The reward's effect on a needy crowd has only a unit test.
- **A mistake in measuring.** Our first run had nine stalls, with the variants in turn. Only the first stall found small pools, and the last four took 0.19 to 0.25 whatever the variant. So `peak-stall.toml` has one.

The binary port has no ration. Other nodes come there, and the library opens no spares.

## Where the edge's time goes

A thread that serves callers took 29 to 36 µs a call. By `perf`:

| | share |
| --- | --- |
| `send`, most of it loopback's receiving side | 38% |
| `recv`, `epoll`, sleeping | 15% |
| the worker's bookkeeping | 9% |
| HTTP and JSON | 9% |
| allocator and copies | 8% |
| TLS | 6% |
| routing and frames | 5% |
| the rest | 10% |

No function of ours has 1%. So we found no way to halve the 20 µs of HTTP, relay and bookkeeping, and that target is missed. Holds, releases, reads and openings were on the fast path already.

In the rush, 12 nodes share 21 cores, so the drill gives each at most one such thread. At 17,000 calls a second, and with 11 links each way, we estimate that it is 75 to 90% busy. Every relayed call passed through two of those threads, twice each.

## Relay links on the event loop

A relay now names itself in its hello, and the leader's event loop reads its link and answers on it. That removes two of the four passages. It also saves the wake-up for each frame, since a loop that awaits its beat does not watch these sockets.
A link with over 16,000 calls a second goes to a thread as before, because batches would otherwise take the loop's time. That threshold was not tuned.

Means of seven windows each, in turn within one run. The new rows also prefetch each connection's token and job, which by itself changed nothing that we could measure: 56.7 µs against 56.8.

| | the callers' thread, µs a call | the nodes | commit p50, ms | p99 |
| --- | --- | --- | --- | --- |
| 9 nodes, 30,000 a second: before | 75.3 | 153 | 10.4 | 15.0 |
| after | 66.8 | 153 | 10.2 | 14.9 |
| 3 nodes, 67,000 a second: before | 24.9 | 43.0 | 11.7 | 18.5, or 16.9 without the first window |
| after | 23.5 | 43.3 | 11.3 | 16.9 |

We had hoped for a millisecond. The work moves and does not shrink, and the gain in latency is within the noise. We kept it since it takes a tenth off the thread that we believe to be the fullest in the rush. In these runs that thread was under 60% busy, so the belief is untested.

## Tried in vain

On 9 nodes with a thread for callers, three windows each. As shipped, the nodes took 160 µs, with a p50 of 10.3 ms.

| | the nodes' µs | p50, ms |
| --- | --- | --- |
| the relay gathers for 60 µs a frame, not 150 | 153 | 10.1 |
| for 250 | 153 | 10.4 |
| no thread for callers | 162 | 9.8 |

The generator's own CPU moved by as much between these windows, so none is a finding. A second thread for callers cost 2 to 10 µs a call more, in a spoilt run.

Longer rests between a thread's passes looked like a gain of 6% on 9 nodes. On 3 nodes at 60,000 a second, with seven windows each, rests of 400, 800 and 1,200 µs gave the nodes 1.64, 1.66 and 1.63 times the generator's CPU, and a p50 of 11.6, 12.1 and 12.8 ms.
So they stay at 400. Within that one run the nodes took from 34 to 68 µs a call, as the machine's other cores came and went.

Not built: timing the relay's rounds to arrive just before the leader's beat. It would send a third as many frames (*estimated*), but a frame that misses its beat waits a whole one.
Nor does an HTTP answer name the leader yet. Nodes do not know each other's HTTP addresses, and a caller would need the hash from accounts to keys.
