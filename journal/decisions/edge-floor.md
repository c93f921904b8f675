# How near the edge is to its floor

**The problem.** At the peak of `production-rush` over HTTPS the edge takes 39 µs of each call, and [the nodes' cores are the limit](moving-payers.md).
The aim was to take a large part of that off. **It was missed: the edge's thread gained about 3%, which is 1% of a node.** Nothing here ran at full size.

## Method

Nodes had 4 cores and callers 2, on a shared virtual machine with Intel Xeons, where the edge takes 24 µs a call. Data was in memory, and the mix was the rush's, with reads and holds.

- ***Three*** is 3 nodes with 4 shards, at 50,000 calls a second. So each has the load of a node in the rush.
- ***Twelve*** is 12 nodes with 16 shards, whose callers send 17,000 calls a second to one of them. That relay has the rush's 11 links, and the cores are 96% busy.

`041ebfe3` has the switches, which were set at random every 0.2 s. A robust regression over 300 to 400 windows gives each one's effect. Its waits run from the pass that reads a request to its answer.

## Where 24 µs go

| | share of the edge's thread |
| --- | --- |
| `send`, half of it loopback's receiving side | 37% |
| `recv`, `epoll`, sleeping | 13% |
| the relay: routes, frames, their TLS | 12% |
| TLS for callers, of which expanding keys is nearly half | 8% |
| the JSON of a request, its checks, its job | 7% |
| the head, the key and the token | 6% |
| the JSON and the head of an answer | 5% |
| the worker's own bookkeeping, and the rest | 12% |

A call takes 1.14 sends and 1.15 receives in *three*, with the loop's packets counted in. The router's thread takes under 0.4 µs a call.
The samples outside the kernel fall on 3,700 addresses, and only one has 1%. So this is a long straight path, and not a few slow steps.

**A bare echo takes 10.5 µs on this machine**, at the same rate over 1,000 connections, with no TLS and no parsing. So the kernel's 12 µs are near their floor, and the other 12 are ours.

## `io_uring` gains nothing for these sockets

`940b37d7` has that echo in C. Four servers took turns every 0.2 s, with a pass each millisecond and answers in a run every sixth.

| | µs a call, in two runs |
| --- | --- |
| `epoll`, `recv` and `send`, as the edge has | 10.6, 10.5 |
| the same without `EPOLLOUT` | 10.7, 10.4 |
| a pass's sends in one submission, with registered files | 10.9, 10.5 |
| that, and multishot receives into provided buffers, with deferred task work | 10.8, 10.5 |

Entering the kernel is about 2% of the edge. The rest is TCP's own work, on sockets that the caller's core touched last, and a ring does all of that too.

## What each switch gains by itself

Changes are in percent, for *twelve* / *three*. The errors are about 0.3 for CPU, and 0.9 for waits.

| | the edge's CPU | median | p99 |
| --- | --- | --- | --- |
| **a pass answers its oldest requests first** | +0.2 / +0.4 | -0.1 / +0.9 | -2.2 / -1.3 |
| callers' connections keep their keys expanded | +1.2 / +0.7 | +0.7 / +1.3 | +0.6 / +1.2 |
| the relay sends what is due after every 16 answers | +0.3 / +2.4 | -0.9 / -2.0 | -0.4 / -1.1 |
| passes up to 1.5 ms apart | -0.9 | +1.1 | +0.3 |
| the relay's rounds come every 3 ms, timed to arrive 0.6 ms before a beat | -1.7 | +2.8 | +1.4 |
| the same, every 1.5 ms | +0.2 | -1.0 | -0.2 |

We kept the first, which is one line. A payment that a seal has sent round again is among the oldest, but no handoff ran here.

## Trimming our own code

`f0039649` has these. Each figure is that code's share of the thread before and after, in one profile of each build on 3 nodes at 36,000 calls a second, and is good to about 0.3.

| | before | after |
| --- | --- | --- |
| a thread does not copy and hash the token that it has just seen | 2.6% | 0.8% |
| a plain path is not copied into a `Uri` | 1.5% | 0.6% |
| a payment is not cloned for its check, its call and its answer | 1.9% | under 1.5% |
| an account's answer allocates no strings | 1.4% | 1.0% |
| a response's head is inlined | 1.1% | 0.8% |
| a body's UTF-8 is checked once, and short ids are read in 64 bits | 3.5% | 3.5% |
| calls gather in the session's own frames, and buffers are kept | 4.1% | 4.6% |
| nodes' links keep their keys expanded | 0.9% | 1.0% |
| `send` and `recv` bypass the C library | 1.2% | 0.6% |

So three rows show no gain. The two about links should count for more among 12 nodes, where they were not measured by themselves.

In three pairs of whole runs of *three*, with LTO, the thread took 26.1, 24.1 and 24.2 µs a call before, and 23.4, 23.4 and 24.6 after. In one profile of each at that load, its own code took 0.92 times the kernel's time before, and 0.87 after.
The commit p99s were 38, 30 and 22 ms before, and 24, 24 and 38 after, which shows nothing. The earlier build was `da12cf7d`, so they differ in other work too.

## Without a zone

The relay had changed, so we played `small-zone-out --tls --http` on both builds in turn. It is meant for 8 cores, and had 6, which other programs used too. **Every failure was a write that waited for over 2 s.**

| | `da12cf7d`: longest wait, s | with the trimming |
| --- | --- | --- |
| at its own size | 3.0, 3.1: both failed | 2.4, 2.6, 51: all failed |
| at half of that | 1.7, 1.8, 1.4, 1.9, 1.3 | **2.5, which failed**; 1.8, 1.7, 1.8, 1.4 |

In the run of 51 s a compiler shared the cores, and the nodes' threads waited for one about five times as long as they ran. The last three pairs at half size measured the other programs' CPU, and the medians followed that in both builds.
The failure at half size was not traced, and these runs cannot rule out that the change had a part in it.

## Wrong guesses

- **That system calls between the steps empty the instruction cache.** `650026e7` does a pass in phases: all receives, all decryptions, all parsing, and likewise for answers. None of its 16 combinations differed from the rest by more than the noise, which was about 2%. That build had no LTO.
- **That crowded nodes take a second thread for callers, which is known to hurt.** A thread that waits for a core does look busy. But a drill allows each of 12 nodes on 21 cores only one.

## Not built

- **Writing and reading the usual JSON by hand** might save 4% of the edge, and would state each body twice.
- **Fewer acknowledgements on nodes' links.** Those run one way, so `recv` sends one for most packets, which was 1.3% of the loops' time in *twelve*. `TCP_QUICKACK` could halve that (estimated).

If all of our own code took no time, a node would gain a sixth. Any large gain needs fewer packets for a call, and only callers that [gather or go to their leaders](routed-callers.md) give that.
