# New connections in a large cluster

**The problem.** [The overlay](overlay.md) gave a node six peers under a steady load. But the run on [256 machines](../measurements/many-small-machines.md#a-day-on-256-machines-of-one-core)
was at its worst while shards split, and over half of the audits in its first run went unanswered. On those machines the first packet to a peer can take seconds when many begin at once.
Before paying for 900 machines we rehearsed the climb in the simulator, and counted new connections by the message that opened them.

```sh
NODES=225 RATE=110 CAPACITY=170 cargo test --release -p sim --test rehearsal -- --ignored --nocapture
```

That is a quarter of the nodes at a tenth of the load, with an audit every 2 s and a node paused or killed every 3 s. A hop takes 9 ms, and a new connection 10 ms at each end.

## What opened them

| cause | cure |
| --- | --- |
| A node that had not heard of a new leader had no path to it, and sent straight there. | It sends through the node that follows the new one on the first ring. The new group opens its ring links during the copy. |
| Every retry, redirected call and question about who leads went direct. A split or a failover makes every leader send one. | They stay in the overlay, until it has brought no answer from that node for 500 ms. |
| An audit asked every leader directly. Its caller gave up after 120 ms and asked another node, which began an audit of its own. | Audits use the overlay, and a caller waits a second. |
| An idle node gossiped with a random node about once a second. | That is rarer the larger the cluster. |
| A hot shard in a full cluster surveyed about twenty nodes twice a second, and every split did so at least once. | A split asks its home alone at first, passes over copysets whose nodes all lead, and backs off. |
| So did the partners of a strained node, and after a peak every leader would, to consolidate. | Only 32 shards look for a move at a time. |

| in the five seconds that end with about 205 shards; one run each | before | after |
| --- | --- | --- |
| the most peers of one node | 215 | 55 |
| new connections for deliveries, checks, inquiries and audits | about 1,360 | under 60 |
| new connections for surveys | 544 | 676 |
| commit p99 and longest, ms | 129 and 369 | 140 and 513 |

**The simulated latency grew a little**, which we put down to retries that now take several hops. The later build also has other changes to the overlay. Ten milliseconds a connection is too mild to show a gain, and we have no measurement of the true cost to put in its place.
Surveys open more connections than before because fewer are open already. They are the largest source that is left, at up to 1,800 in five seconds of the plateau, and no payment waits for one.

## What we did not choose

- *Every node in the rings, whether or not it holds replicas.* The links would never change, but at night receipts would pass through hundreds of idle machines, which may be switched off.
- *Surveys through the overlay.* They would take 100 ms and more. A choice made from the first answers would ignore copysets, and older answers would let more leaders choose one node.
- *Backing off the surveys for relief*, or asking only nodes that hold few replicas (`73b3e37`). We had guessed that relief made most of the surveys. It did not: they still opened 2,900 and 3,500 connections in five seconds.

A split that backed off at first let the lead be handed over meanwhile, and the successor began its wait again. `nodes/herd` caught that.
Backing off also cost a swamped shard its chances: in `nodes/swamped-in-a-full-cluster` it split under 9 seeds of 20, against all 20 without. So only a cluster of over 16 copysets backs off, and there that price is still paid.

## Loads cannot be even on 900 machines

Shards are halves, so 900 leaders are 776 with a 1,024th of the keys and 124 with a 512th. The rehearsal came close to that: of 225 nodes, only the one that was down led nothing, and 33 led a double load or more, where 31 is the least.
That took one change. By a stated capacity, a node that follows two hot leaders is not cool, so it was never given a shard: once splits went home first, 12 nodes led nothing.
After failovers up to three nodes led a triple load. A shard that wants to split does not hand its lead over, which may be why.
Quarters could bring the worst down to one and a half, but would take two more copies for each such node at the top of the peak. We did not build that.

## What else it found

- **The judge** read every write once for each range, and weighed every shard's majority at each entry of its log. Both grew with the square of the cluster, and we mended them on reading, with no timing at full size.
- **`s3s-fs` 0.14.1 fails a listing if an object is deleted during it**, which S3 does not. With 900 marks and 90 deletions a second, 18 of 30 listings failed, and a leader that cannot list them archives nothing.
  For a large drill, make its `list_objects_recursive` skip a file that has gone.
- **Keepalive probes** to clients that had connected together were all due together. Each connection now has its own interval. That too is from reading.
- A new leader's cache of payees is empty, so its first payments all wait for a round trip through the overlay. That stands.

## What was run

The whole rehearsal, with its descent, kept every promise on 114 nodes with three seeds, and 57 nodes did so at the full rate without a descent. For speed those runs left out the comparison of replicas' digests.
A run on 900 simulated nodes was stopped at 246 shards, for time. 900 real processes on one machine joined, and each idled at 22 MB and 0.9% of a core.
255 real processes passed the scenario shrunk to 5,000 transfers a second, with 246 splits and 88 merges, but were so short of CPU that their latencies mean nothing.
