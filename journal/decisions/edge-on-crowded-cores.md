# The edge on crowded cores

**The problem.** At the peak of `production-rush` over HTTPS the nodes' 21 cores are 85% busy, and the edge has half of that: 38 µs a call. By traces at full size, the edge and the relay's link are nearly all of the p99.
The aim was to take 10 µs off, and to end the edge's queues. **It was missed: the nodes gained 2%.**

Unless a row says otherwise, runs had 4 nodes on 6 cores at 50,000 to 60,000 calls a second, with no holds and no LTO, and the relay's rounds as far apart as among 12 nodes. Compilers filled the machine's other cores.
Switches changed every second in a random order, and each effect is fitted over 170 or 180 windows. The standard errors are about 2% for the median, 4% for the p99, and 0.5% for CPU, which is taken relative to the generator's.

## Where 39 µs go

By `perf`, on three nodes at 17,000 calls a second each:

| | share |
| --- | --- |
| `send`: loopback's receiving side; the rest | 22%; 20% |
| `recv`, `epoll`, entering the kernel, sleeping | 20% |
| the worker's and the relay's bookkeeping | 10% |
| HTTP, JSON, ids | 10% |
| allocator and copies | 8% |
| TLS and the token's hash | 5% |
| routing, frames, and the rest | 5% |

A call already takes one `recv` and one `send`, and the relay about 0.4 more of each. Our own code has 15 µs, in no function over 2%. Removing every allocation would save 2.3 µs, and was not done.
So the limit is the kernel's 24 µs, which only callers that [gather or go to their leaders](routed-callers.md) lower.

## What each change gains

| | median | p99 | the nodes' CPU |
| --- | --- | --- | --- |
| passes 900 µs apart, for 400 | 0 | -2% | -2% |
| the same at full size, on crowded cores | -10% | -13% | |
| passes 1,500 µs apart | 0 | -2% to -5% | -2% to -3% |
| **passes 400 to 1,000 µs apart, by how late rests end** | -1% | -3% | -2% |
| 24 answers and 48 reads in a pass, so that neither waits for a run of the other | +3% | +8% | 0 |
| the relay's rounds half as far apart | -1% | +2% | +2% |
| half as far again | -2% | -4% | 0 |
| a round never cuts a rest short | +4% | +1% | -1% |
| a second thread for callers (9 windows) | +47% | +35% | +1% |

**Threads waited for a core for half as long as they ran, while a third of the cores idled.** So a queue at the edge is mostly a wait for the scheduler, and whatever adds wake-ups or threads loses.
On idle cores longer rests [cost half a millisecond](handshake-ration.md#tried-in-vain). So a worker stretches its rests only as they end later, which is what a wake-up costs it.

We had expected short passes to win, since a beat's answers come in one run of 2 ms. They only add passes. `cdba1818` has them.

## Links ahead of a handoff

A split's receiver often leads on a node to which no relay has a link. Its calls then waited for the seal, for a round, and for a handshake. On 9 nodes at light load, the longest wait exceeded the seal's gap by 11 to 22 ms over HTTP, and by 9 to 14 in the binary protocol, in each run's calm splits.
So a busy relay now asks every node of a small cluster for its routes every 2 s, which opens the links, and a redirect ends the gathering. What that gains was not measured.
