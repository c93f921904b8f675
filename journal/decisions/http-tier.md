# The cost of HTTP

**[The edge](edge.md) has replaced this design.**

**The problem.** Most users come over HTTP with TLS, and no drill sent load that way. A node had one HTTP thread, which was full at
about 52,000 requests a second, and the node then showed as 22% busy. The aim is an evening rush within twice the p99 and CPU of the binary protocol.

**Every figure here is from a 32-core machine at a load average of 60 to 150.** A starved thread makes larger batches, so CPU for each operation varied
twofold between like runs. The latencies say nothing, and [the comparison of p99](beats.md#the-day) came later, from these commands:

```sh
pennyrail drill scenarios/evening-rush.toml --tls --report binary.json
pennyrail drill scenarios/evening-rush.toml --tls --http --report http.json
```

## A load over HTTP

The checker is unchanged. It needs the payer's balance and sequence number for a rejection, and which account was unknown, so those became members of the problem.

The clients took three tries.

1. A pool with no limit opened a connection whenever none was idle. After one stall the generator spent its time on TLS handshakes, and ran 17 s late.
2. So each client has eight connections, and calls queue for them. Two of some fifteen runs still collapsed, and one of those failed on progress, with the
   generator 31 s late and the nodes nearly idle. A late generator timed out attempts whose answers were waiting in their sockets, and each timeout cost a handshake.
3. Timeouts now fire only once everything that arrived has been read. The collapse was not reproduced on purpose, so the cause is inferred.
   Stopped for 2 s, the old generator still had a p99 of 2.6 s in the next five seconds, and the new one 66 ms. That is one run each.

## The server

A profile showed no single cost. The HTTP thread took about twice what the binary protocol's client thread does, and 57% of that was outside the
kernel: allocation, the router's layers of boxed services, and copies of the headers and the client.

The rush's peak mix ran for 15 s on four nodes, at 30,000 operations a second, with TLS. The designs took turns. Each figure is microseconds of CPU for an operation.

| design | the thread that reads the callers | all threads |
| --- | --- | --- |
| the binary protocol | 21, 16, 23, 7 | 45, 39, 68, 25 |
| HTTP, all through the router | 56, 51, 51, 43 | 89, 94, 93, 76 |
| and a fast path for transfers and reads | 39, 30, 31, 49 | 77, 58, 51, 101 |
| **and rests between passes** | 37, 35, 37, 33 | 66, 74, 70, 57 |

The second and third runs of the fast path are the two that collapsed. By the medians, the last design takes 1.6 times the binary protocol's CPU, where the first took 2.2.

We then ran all four at the same time, three times, at 20,000 a second. The CPU told another story: 99, 107 and 90 for the binary protocol, 108, 97 and 81 through the router, and
127, 121 and 80 for the last design. But that one's median latency was 12, 13 and 95 ms against the router's 58, 83 and 174, so it made smaller batches. A lone
caller's read took 1.5 ms with rests and 2.0 without. **So the rests are kept for latency on a crowded machine. That they save CPU is not shown.**

The commit "Serve HTTP on several paced threads with a fast path, show their load, and mend three leftovers" (`ce51415`) can switch between these designs.

A whole `evening-rush.toml` at `--scale 0.1` with TLS ran once over each protocol, both at the same time. Both passed. HTTP took 614 s of CPU against 530, and 6.6 GiB against 5.6.
At that scale much of the CPU is fixed cost, so expect a ratio above 1.16 at full size.

### Threads

Each thread has its own runtime and its own client of the cluster, and connections are dealt out in turn. A request then touches one thread. The price is
one connection to each leader for every thread, and smaller frames. With `wrk` reading one account, one thread gave 34,000 a second and was 99% busy. Four gave 46,000
and were 50% busy, so something else was the limit. Only transfers and reads use a thread's own client. All else shares one, so a token's share of batches is still the node's.

Eight threads broke the test of a node that may open only 256 files, so there is one thread at most for every 1,024.

### Not built

| option | why not |
| --- | --- |
| A path to the own node without a socket | It serves only the requests whose leader is that node: a twelfth in the rush. The whole binary hop costs the leaders 4 to 9 µs an operation. |
| HTTP on the event loop, for one or two cores | It would save wake-ups, but one large batch would then delay Raft. Such a node keeps one HTTP thread. |
| Our own HTTP parser, on the client thread's design | It could come near the binary protocol: 46% of the HTTP thread is now in the kernel, and no library has over 10%. But a hand-written HTTP server is a poor thing to expose. |
| HTTP/2 | It would end the pools and their handshakes, and is the next thing to try. |

## What status shows

`busy` is now the busiest thread's, HTTP's included. Placement still sees only the ledger's threads, since a split cannot relieve HTTP.

## Stopping

In a rolling restart 6 of 408 calls had lost their connection. A stopping node closed every idle connection at once, and a caller's next request met the
closed socket. A test with 32 callers that pause 5 ms between reads lost all 32. A stopping node now serves for half a second more, and
ends each connection with `Connection: close`, and the test loses none. A connection that stays idle throughout is still closed without notice, as by any
HTTP server. The six calls were probably of that kind, and were not replayed.
