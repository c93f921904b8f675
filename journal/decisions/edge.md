# One edge for both protocols

**The problem.** Over HTTPS a moving payer's p99 in the short rush was 280 to 823 ms. [The HTTP tier](http-tier.md) had its own threads, each with its own client of the cluster. A call passed tokio's queue six times,
reached its own node through a socket, and mostly left in a frame of its own. With TLS, the binary port's one thread filled while cores idled, and shook hands between payments.

[The edge](../../docs/internals/edge.md) (`e794e8ad`) replaced both. **Every figure here is from a shared virtual machine, with compilers on the same cores for part of the time.** CPU varied by about 15% between like runs, and a p99 severalfold.
The full rush was not played for this page.

## The tier, and who reads the bytes

Three nodes on five cores carried 44,000 operations a second over HTTPS for 13 s, from 20,000 connections. That nearly fills them. Two runs each, in turn.

| | the nodes' CPU, s | their memory, MiB | commit p50, ms | p99 |
| --- | --- | --- | --- | --- |
| hyper on tokio, with a client for each thread | 37.8, 37.3 | 1,534, 1,495 | 7.9, 38 | 96, 220 |
| the edge, with hyper polled in its passes (`632f1191`) | 29.7, 27.1 | 1,312, 1,327 | 32, 97 | 232, 458 |
| **the edge, with `httparse`** | 31.8, 29.9 | 872, 919 | 10.9, 8.7 | 89, 64 |

We had expected `httparse` to take less CPU than hyper, and these runs do not show that. With hyper the threads fell behind, and a thread that is behind makes fuller passes, so the two rows of CPU are not alike.
`httparse` won on the wait and on memory, of which hyper keeps 21 KB for each connection. The experiment with hyper also had no limits or timeouts yet.

The research had proposed to leave the rarer requests to hyper. But a load balancer mixes requests on one connection, and hyper cannot give a connection back. So one framing reads them all, and the rarer ones go to axum's router as whole requests.
The price is 200 lines of our own framing. They refuse whatever is ambiguous. The fuzz target `http-framing` requires that hyper reads each request that they take alike, however its bytes are cut. It found no difference in 3.3 million inputs guided by coverage.

## The way to the leaders

| option | |
| --- | --- |
| A session for each worker | No hop between threads, but links and frames grow with the threads. This is what there was. |
| **One relay, in the first worker** | One link to each leader. At the rush a node has one worker, so there is no hop either. |
| Every call through the node's own gateway | Not built for small clusters: it adds 20 to 30 ms. It is used beyond 32 links. |
| The relay's calls on Raft's links | Not built. We estimated 3 µs an operation from shared packets, and a flood of batches would then queue ahead of heartbeats. |

At the rush a node relays 1.4 calls a millisecond to each leader. So frames cannot be full, whoever gathers them: 2 ms give three calls. The session's own lingering is up to 3 ms, and was not used.

**A mistake.** At first the limit on links counted every connection as usable. A shard's first call is redirected, and a retry goes straight to its leader, so a relay would have collected a link to every leader all the same. We found that by reading.

**A drill's delay between zones did not apply to HTTP's hop to the leader**, before this work or at first. It does now, which adds up to 2 ms to each figure over HTTP.
So at a load that the old tier could carry, it looks faster. At half of `small-rush` it had a p50 of 7.3 ms and a moving p99 of 17, in 88 s of CPU. A build with the edge had 9.6 and 21, in 69 s. That build has others' changes too, such as beats of 3 ms.

## Threads

Connections move lazily to the worker that their number gives, so no thread needs to know another's connections. Fixed partitions, several to a thread, would have needed no moves, but a system call for each partition in each pass.

One run each, at half of `small-rush` over HTTPS, where the event loops are about half busy:

| | the nodes' CPU, s | commit p50, ms | moving p99 |
| --- | --- | --- | --- |
| **a thread from 75% busy**, so none | 69 | 8.5 | 22 |
| from 30% | 73 | 8.8 | 18 |
| from 30%, with rests of up to 1 ms between passes | 76 | 9.4 | 20 |

Neither change was kept. The second may buy a few milliseconds of p99 for 6% of the CPU, but three like runs of another build differed by more: 37, 24 and 22 ms.

## Smaller steps

- **Releases of holds** went through the router at first. Its thread took 2.6 s in 21 s of `small-rush`, for some 400 releases a second. With them on the fast path it takes 0.3 s at half that load, as it does with no HTTP load at all.
- **A batch** was parsed twice, with a string for each field. It is read once and borrows them. That gain was not measured by itself.
- **Slow transfers in a batch.** We first wrote a timeout, after which the rest were answered as unknown. Under overload that would have caused resends, so it was replaced by streamed lines before it ran.

## What is left

A profile of the workers over HTTPS is flat. The kernel has 60%, and no function of ours has 2%. A single request costs a read and a write of its own, and up to half as many again for the relay, so only callers that gather can do much better.
The router's handlers, such as statements and the opening of accounts, still use a client with sockets, also to their own node. They share one thread, where they had up to eight.
Those two [later moved to the fast path](single-calls.md#other-calls-over-https).

## Passes, as tuned in `7e23de0a`

A worker reads every connection that has input, round-robin, hands what it has read to the event loop in one batch, and writes all that has been answered.
A pass takes at most 512 reads, 2,048 requests and 256 KiB from each protocol, so neither starves the other, and callers cannot hold up a heartbeat.
Each connection's timeouts and token are checked once a second, 256 connections in a pass.

Among thousands of connections, each has left the processor's cache by its next request. So a pass prefetches its connections, and a connection holds all that a request needs in one block.
Four fifths of a binary worker's time is then the kernel's, for one read and one write a request.

## Threads follow the load, as tuned in `7e23de0a`

| when | then |
| --- | --- |
| the event loop runs the first worker, and is over 75% busy for 50 ms | a thread takes that worker |
| a thread is over 75% busy for 100 ms | another joins |
| one thread fewer would be under 55% busy, for 2 s | one leaves |
| the event loop could do the last thread's work and be under 65% busy | it takes the worker back |

Connections are dealt to the workers by their serial numbers. One whose worker has changed moves when it next has input, so an idle one costs nothing.
An HTTP connection moves between requests. A binary one moves at any time, and its responses follow it. With one core there is no `clients` thread.
