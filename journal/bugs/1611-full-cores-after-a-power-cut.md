# 1611. Hundreds of nodes on one machine recover slowly from a power cut

**Found by** playing `thousand-on-one-light` at three tenths and two tenths of its size, on ten cores, with the folders in memory and compilers on the other 22.

| nodes | build | the longest wait | verdict |
| --- | --- | --- | --- |
| 300 | `eb752d7c`, with LTO | 96 s | **failed**: ranges stalled, and 3,806 operations were never answered |
| 300, with 128 fixed shards at the peak's load | with [1610](1610-a-slow-store-makes-nodes-read-certificates.md) fixed | 55 s, when the run ended | **failed** |
| the same | and the changes below | 47 s, when it was stopped | **failed** |
| 200 | the same | 19 s | **failed**: ranges stalled, and it made 32 splits of 40. Every other promise held |

Each is one run, and the rows differ in more than their build.

**Cause.** From its start until its shards serve, a node takes about 0.9 s of a core, and it has a twentieth or a thirtieth of one. The nodes that start first slow the start of the rest, which took 7 to 16 s.
The drill's store shares those cores, and no shard serves until it has answered. These are the packets that a node received in a second among 300, at the worst five seconds of each kind:

| | before the cut | after it | with the changes |
| --- | --- | --- | --- |
| refusals that cross the overlay, mostly of deliveries | 0 | 78 | 30 |
| deliveries as calls | 1 | 42 | 17 |
| answers about tokens | 0 | 49 | 23 |
| answers about the time | 4 | 38 | 66 |

**Changed.**

- Every shard owes receipts to every other, and retried each a dozen times a second. Once over four shards have been suspected for 2 s, a delivery to one waits half a second to a second, or for a new route.
- A caller with a token made its node ask six voters 50 times a second. Among over 32 nodes, one whose checks have failed for a second asks five times.
- The drill's store has [a thread for each core](../verification/test-changes-format-6/scale.md).

**Test.** `a_large_cluster_that_waits_for_its_archive_after_a_power_cut_does_not_flood_itself_with_retries` counts the first two among 48 simulated nodes: 1,205 hops of deliveries a second for 5,353, and 2,373 questions for 8,555. Nothing tests the time.

**Open.** To keep the promise on such a machine, a start would have to cost about a tenth as much. The profile is flat. The largest parts are the wide checks of the clocks, which ask up to 62 nodes each second until the store has answered,
the TLS library's seeding, at a tenth of the first seconds, and the requests that each node makes of the store as it starts. With a core for each node, all that takes under a second.

The second run also reported one merchant whose four credits no payments explained. That was [the check's mistake](1870-a-credit-on-its-way-is-called-lost.md).
