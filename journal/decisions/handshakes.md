# No handshake in a payment's way

**The problem.** The library connects to a leader with its first call there. After a split or a failover, each of a shard's callers does so within a second, and a TLS connection costs a node about 0.35 ms, and its caller more.

Figures are from a shared virtual machine. Each is one run, unless it says otherwise.

## Who waits

`small-rush` with TLS: 4,000 clients that connect on demand, and six nodes on five cores, which they nearly fill.

| | commit p99, ms | moving p99 | the generator's own lag, p99 |
| --- | --- | --- | --- |
| handshakes on the thread that serves | 444 | 506 | 412 |
| on a thread of their own, the door | 330 | 413 | 296 |
| **and calls go through a carrier, while one in eight dials** | 37 | 44 | 9 |

**The door alone did little here**, against our guess. The generator plays thousands of callers on three cores, so their handshakes queue there as well. Real callers have a machine each, and for them the first two rows are too harsh.
But the new leader's part is real: 10,000 calls a second from cold callers are over three cores of handshakes. Only dialling more slowly mends both.

A carried call takes one more round trip between nodes, and may wait for its carrier's beat. At night, when most calls are still carried, the p99 of a second was 12 to 18 ms, and 8 to 10 once callers had connected.
A carrier that has just been paused costs a call 120 ms, though its own shard is sound. The ratio of eight was not tuned. It keeps a shard of 20,000 calls a second within what one thread can shake hands with.

| not built | why |
| --- | --- |
| Naming the next leader during the copy | It needs a new answer, does nothing for a failover, and most copies here took 0.2 to 0.6 s, which is no time to spread anything over. |
| Connecting to every known node in the background | By the first splits of the rush a caller has made about 35 calls, so it would have to dial with every third. It also grows with the cluster. |

## What a handshake costs

The median of 1,001 handshakes in memory, in µs, twice.

| | the node | the caller |
| --- | --- | --- |
| as it was: AES-256 with SHA-384, P-256, X25519 with ML-KEM | 155, 157 | 298, 307 |
| **AES-128 with SHA-256** | 111, 119 | 252, 268 |
| that, without ML-KEM | 86, 92 | 201, 216 |
| that, with keys on Ed25519 | 107, 108 | 225, 228 |
| that, resumed from a ticket | 105, 105 | 128, 128 |

Dropping ML-KEM gives up secrecy against a later quantum computer, and browsers refuse Ed25519. Resumption saves the node under a tenth. To help at a new leader it would need one key for tickets on all nodes, with its rotation, so it was not built.

## Stalls of the door

Nodes logged passes of the door that were blocked for 25 to 58 ms. We guessed at the kernel's table of files. Samples of the thread's stack showed `mprotect`: the TLS library is in C, and glibc grows a heap that way.
We take it to have waited for the thread that touches the allocator's reserve, which holds the mappings meanwhile. Each C heap now gets 32 MiB of room at once.
At half of `small-rush` the moving p99 was 33 and 33 ms before and 20 after, and the generator's longest lag 33 and 41, and then 9. The generator's own table of files was enlarged beforehand in the same interval, so the gain is not this change's alone.

## A crowd at one node

Seconds until 3,000 hellos that arrive together are all answered, on eight cores that the sender shares. Two runs each.

| | the HTTP port | the binary port |
| --- | --- | --- |
| before the edge: four threads for HTTP, and one for frames | 0.41, 0.35 | 0.97, 1.21 |
| the door alone | 1.18, 1.12 | 1.14, 1.12 |
| with up to three more threads in a pass, for 16 hellos each | 0.77, 0.76 | 0.84, 0.75 |
| **the same, for 64 each** | 0.61, 0.56 | 0.44, 0.55 |

So a crowd at the HTTP port of one large node is let in more slowly than before, though known callers no longer share its threads.

## Handshakes, as tuned in `7e23de0a`

No request of a known caller waits for a handshake, since the door has a thread to itself. Nor does a payment wait for its own caller's:

- An HTTP caller keeps its connection through handoffs and failovers, since any node takes any request.
- The Python and TypeScript packages give a request whichever connection is free first. If all are busy they dial a spare for every four requests that wait, and 32 at once at most.
- With TLS, the Rust library connects ahead of need: to one more voter or seed every 2 s or so, with at least eight calls between, until it has 16 connections. It tries each node once.
- It sends a call for a leader that it is not connected to through the node that it last heard from, the **carrier**. That adds one round trip between nodes.
  With one such call in eight, at random, it also connects, and from then on its calls go straight there. So a busy caller connects at once, and a crowd over seconds.
  If the carrier refuses the call, hangs up or is silent for 120 ms, the call goes straight to its leader.

A caller's very first connection has no such way round. The door answers about 2,600 TLS hellos a second on one thread, and twice that on four. It uses up to `--http-threads` for a crowd, and sessions are not resumed.
