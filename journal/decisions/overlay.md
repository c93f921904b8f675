# The overlay: receipts ride on replication's packets

**The problem.** On many small machines the ledger slowed as it grew. Every leader sent deliveries and payee checks straight to every
other, so a node's peers, and its packets to peers that it seldom talks to, grew with the cluster.

All figures here are from one set of 64 virtual machines of 2 cores, with 24 more of 4 cores for 1,600 clients, within 25 minutes. The load
is 160,000 transfers a second for 45 s on 64 fixed shards: nine in ten go to 32,000 merchants, and the rest to random riders and wait to
settle. Every answer was checked. **Each row is one run**, and the machines' host took 15 to 22% of a core from each on average, and up to 80% from the worst,
so a difference of a few milliseconds means nothing. Traffic goes through tunnels that use the machines' own cores. Latencies are in ms.

## The cause

| `224d617`, with one suspect removed | commit p50 / p99 | settle p99 | packets a machine sends a second |
| --- | --- | --- | --- |
| as it is | 11.9 / **45.7** | 153 | 7,140 |
| no payee checks: every payee is taken on trust | 10.8 / 38.5 | 128 | 6,830 |
| and a quarter as many deliveries | 8.1 / 28.2 | 412 | 6,470 |
| every payee in its payer's shard | 7.2 / **23.6** | | 5,070 |
| **the control:** the same machines as 8 ledgers of 8, the median of their p99s | 8.3 / **21.6** | 48 | 6,650 |
| the control, with every ledger's clients spread over all 24 machines | 9.3 / 33.5 | 73 | 6,020 |

So size alone costs nothing, and traffic between shards doubles the p99. Both deliveries and checks count.

**The wrong guess** was that the number of packets is the cost. The control sends nearly as many as the slow ledger. What differs is to whom: among 8
machines most deliveries share a packet, or at least a busy connection, with Raft. We did not separate those two.

## What we tried

| design | neighbours | commit p50 / p99 | settle p50 / p99 | packets |
| --- | --- | --- | --- | --- |
| direct, as before | 63 | 11.9 / 45.7 | 75 / 153 | 7,140 |
| hubs: one node in 8 gathers for the others (a prototype) | 1, or 14 for a hub | 7.7 / 38.2 | 71 / 165 | 5,900 |
| a mesh of 8 by 8, with pipelined deliveries (`6d02584`) | 14 | 11.8 / 44.1 | 46 / 103 | 6,500 |
| the mesh, with rounds twice as long | 14 | 10.6 / 43.5 | 62 / 122 | 5,830 |
| a prototype of the mesh with no payee checks | 14 | 8.1 / 31.1 | 44 / 99 | 5,930 |
| replication's links only, with replicas placed at random, twice | about 4 | 9.0 / 34.0, and 9.1 / 41.8 | 47 / 107, and 49 / 112 | 4,910, and 5,010 |
| replication's links in copysets of three, and one ring | 4 | 8.7 / 34.1 | 52 / 106 | 5,270 |
| **the same, and two rings** | 6 | 9.2 / 37.1 | 46 / **93** | 5,540 |

In the last three runs one machine lost 75 to 82% of a core, against 32 to 66% in the others. One leader in 64 has more than 1% of the payments, so it sets the p99.

- **Hubs** gave ordinary nodes the control's median. But all 64 machines lead, so the hubs' own payments made the tail, and a payee check took six hops. Machines
  that only gather would mend that, at the price of a second kind of node, which must be sized, and whose failure delays a quarter of all credits.
- **The mesh** did almost nothing for commits. Its 14 links each carry a packet every few milliseconds for the checks alone, which is as many as before.
- **Replication's links** carry a packet every 1 to 3 ms in any case. Paths are longer, 3 or 4 hops here, but each hop waits little and costs nothing.
  They cannot stand alone: copysets are islands. So rings in hash order join them, and only those links send packets of their own.

We chose the last. Two rings settle sooner than one, and keep paths short at 1,000 nodes. The commits' p99 does not tell them apart.
It replaced four rules: the pause and the limit for a round of deliveries, the lingering of small deliveries, and the rounds of payee checks.

## Two things found on the way

**Deliveries had to be pipelined.** With one in flight for each shard, a receipt waited for a whole round trip before it left: the mesh's median to settle was 60 ms
without pipelining and 46 with it. Sending a short queue again from its front would need no change to the ledger, but it multiplies the bytes in the log by the
deliveries in flight. So a delivery says which one it follows, and the ledger refuses a gap.

**Every shard wrote its archive file in the same second.** The p99 of a second had a peak every ten seconds, of about 55 ms against 40. Shards that began together kept the
same phase. Each group now has its own, and the peaks were gone in all three runs since.

## What is left

[The next page](deliveries.md) counts what deliveries cost a node, and what was done about it.

- A payee check now takes 20 to 30 ms at this size, where a direct one took about 10. A new cluster asks about each merchant two or three times, and in a run
  of 45 s that is over 1% of the payments: the p99 of the first ten seconds is about 44, and of the rest about 30.
- Forwarding costs the node's process about 0.1 of a core at 2,500 transfers a second (0.32 before, 0.41 to 0.43 now, with other changes included). The machine as a whole is as busy as before.

## A large merchant got a delivery for every receipt

On [256 machines of one core](../measurements/many-small-machines.md#a-day-on-256-machines-of-one-core), the two ranges that held the largest merchants answered 0 to 76 payments a second, split
down to 14 bits, and kept payers waiting for up to 89 s. The largest was owed 22,000 credits a second, about 90 from each shard, so with a round of 4.5 ms nearly each was a delivery of its own.
That was the one cost that still grew with the cluster.

Each sender now keeps to its share of 4,000 deliveries a second (`5270c0c`). We preferred that to having the receiver pace its senders: it needs no signal, and on those machines the queue may be
in the tunnel, where the receiver cannot see it. In the simulator, 15,750 receipts for one merchant made 35,058 hops before and 10,282 after. The same run's longest wait fell to 9 s.

## A longer beat did nothing for one core

Those machines are 90% busy at 1,100 payments a second, and we guessed that the beat of 3 ms and the overlay's rounds sent too many packets. `226bbb3` let both stretch to twice as long. A machine
then sent 2,420 packets a second against 2,490, the p50 was 82 ms as before, and `nodes/steep-dusk` failed. It is removed.

## The overlay, as tuned in `7e23de0a`

While twelve nodes or fewer hold replicas, they send these messages straight to each other. Beyond that, they forward them.

```mermaid
flowchart LR
    subgraph one [a copyset]
        A[payer's leader] === B
    end
    subgraph two [another]
        C === D
    end
    subgraph three [a third]
        E === F[payee's leader]
    end
    B -. ring .- C
    D -. ring .- E
```

- **Neighbours.** A node's neighbours are its partners in replication, and the nodes beside it on two rings in hash order: six in all, as a rule. Partners
  exchange a packet every few milliseconds anyway, so what rides with those costs no packet. Only the rings' links send their own.
- **Wake-ups.** A busy node sends those on a beat, when it is awake anyway, and a payee check in any turn. A link that always has envelopes to forward sends once a round, which is 4.5 ms. Nor does a connection that carries only
  envelopes wake it before its next beat.
- **Routes.** Each node finds shortest paths in that graph, which it derives from its routing map. They are about log n hops long.
  It builds the graph again only after a change, and keeps it for a millisecond for each shard at least, or four if it carries little.
- **Failures.** A node probes each neighbour that it relies on, and the others five times a second while it uses the overlay at all. A quiet node does so four times a second, and once. If the probe does not come back in 200 ms, or the neighbour is
  slow, it writes a path around that neighbour into the envelope.
- **New nodes.** Gossip takes seconds to tell a thousand nodes of a new shard. Until then they reach its nodes through the next node on
  the first ring. A new group opens its own links while it is being copied.
- **A refund's look-up** of its payment goes this way too. So do the payments that a gateway relays, audits, backups, and questions about who leads.
- **Retries** stay in the overlay, or a split or a failover would make every leader connect to one node. They go direct to a node from
  which it has brought no answer for 500 ms, so no message depends on a third node for long. After 32 such nodes, a node adds four a second at most.
- **A delivery that is large enough to fill a packet** goes direct.

A forwarder stores nothing and decides nothing: it is only more network. It forwards in its own packets, which carry its number of the
audit's cut, so a receipt never reaches a shard ahead of the cut that it was sent after.

The journal compares this with hubs, a mesh, and direct links, and letters with calls.
