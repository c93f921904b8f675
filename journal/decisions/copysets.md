# Two partners for each node

**The problem.** Each split put its new group on the three emptiest nodes of a random sample. So a node's partners grew with its
replicas, and no two of its groups could share a packet. Leads came out uneven too: leaders that split at the same moment all
found the same node emptiest, and a handover can move a lead only within its group.
[docs/internals/placement.md](../../docs/internals/placement.md#copysets) says how it works now.

## Options

| design | why not, or why |
| --- | --- |
| Fixed trios from the sorted list of nodes | One new node shifts every later trio, and the first group forms before the list is known. Not built. |
| The emptiest existing trio, or three empty nodes | Leaders that split together pick overlapping trios. And leads cannot spread between closed trios, so a collision lasts. Not built. |
| Trios recorded by a coordinator | There is no coordinator. Not built. |
| **Trios worked out from the routes, and a home for each shard** | Placing a group changes no trio, and a home depends on no other split. So a round of splits is exact in any order. |

The sets are the copysets of Cidon and others (2013), with the least possible scatter width. The price is theirs too: a lost node's
replicas are rebuilt from only two others, and if two nodes of one set fail, all of that set's shards stop.

## Figures

Each cell is before, and then after. Ranges are over the nodes.

| real processes, by `pennyrail up` | leads | partners |
| --- | --- | --- |
| 64 shards on 64 nodes | 0-2, then 1 | 4-8, then 2 (3 on four nodes) |
| 128 on 120 | 0-2, then 1-2 | 0-8, then 2 |

Those ran on 32 cores at a load average of 43 to 70. One of four runs on 120 left a trio empty, and we did not find out why.

In the simulator a whole round of splits begins at one instant, which is the old rule's worst case. The layout is read 4 s later, and
each node then takes 2,500 payments a second (`cargo test -p sim --test placement -- --include-ignored --nocapture`).

| simulator | leads | most peers that one node sends Raft messages to | Raft packets a second from a node |
| --- | --- | --- | --- |
| 64 on 64 | 0-7, then 1 | 14, then 3 | 3,870, then 3,990 |
| 128 on 120 | 0-6, then 1-2 | 15, then 2 | 4,090, then 3,980 |
| 128 on 24 | 1-16, then 5-6 | 8, then 2 | 5,480, then 4,010 |

| simulator, by autoscaling, four seeds each | leads | most partners |
| --- | --- | --- |
| 16 on 15 | 1-2, then 0-2 | 8, then 2 |
| 32 on 16 | 2, then 2 (1-3 in one seed) | 11, then 3 |
| 64 on 32 | 1-3, then 2 | 14, then 3 |

After a node of 12 is destroyed, with 32 shards and no spare, the most partners are 4, against 8 before.

**Trios do not save packets where each node leads one shard.** They save links. What they give is that packets no longer grow with the
shards on a node, so shards can be made small enough for loads to be even. With 128 shards on 120 nodes no placement can help: eight
nodes must lead two.

## Sharing packets between appends and acknowledgements

In a trio a node sends each partner an append and an acknowledgement in every batch interval, in separate packets. We tried two ways
to join them, in commit ade8a9d, "Try two ways for appends and acknowledgements to share packets", and removed both in the next.

| 12 shards on 12 simulated nodes: packets a second, p50, p99 | 30 µs a packet, syncs of 0.25-0.5 ms | 60 µs a packet, syncs of 1-2 ms |
| --- | --- | --- |
| neither | 3,905, 1.95 ms, 2.60 ms | 2,788, 4.00 ms, 5.32 ms |
| propose up to half an interval early, if an acknowledgement is leaving | 3,599, 1.86 ms, 2.52 ms | 2,421, 4.00 ms, 5.28 ms |
| hold acknowledgements until the next batch | 2,720, 2.06 ms, 2.94 ms | 1,674, 4.32 ms, 5.91 ms |

The first saves a tenth of Raft's packets, which are a small part of a node's, for one more rule. The second saves 30 to 40%, and adds
a tenth to the p99. With real processes neither changed CPU time or TCP segments by more than noise, but that machine had a load
average of over 80, so it settles little. The second may be worth another try on small machines, where packets cost most.

## Wrong guesses

- **A home is not always best.** The first version sent a split home whenever the home had less than its share of replicas. In
  `credits-do-not-outrun-a-copy` that was a busy trio while another was empty, and the copy took 8.4 s instead of 6.1. Now a home must
  not have half again the traffic of the emptiest set. That costs exactness under load: some nodes may lead nothing.
- **`swamped-in-a-full-cluster` had passed by luck.** A saturated shard split only onto a node that would lead less than its own, by
  throughput. In the new layout its throughput fell to about 700 a second of 4,500 offered, and no node qualified. It now goes by the
  most that it has done in 15 s.

## Copysets, as tuned in `7e23de0a`

Nodes are divided into disjoint sets of three, called copysets, and a group lives within one. So a node replicates with two
partners however many shards it holds and however large the cluster is. If the count of nodes does not divide by three, one or
two sets have a fourth node, whose members have three partners. Five nodes are one set.

Nothing is stored. Each leader works the sets out from its routes: the voters of existing groups form sets, and the other nodes are
taken in address order, or in a large cluster in that of a hash, as far apart as voters must be. Placing a group on a set leaves all the sets unchanged, so leaders agree even
while many split at once.

```text
shard                 *   1   01  11  001  101  011  111      numbered as even splitting makes them
set A (n1 n2 n3)      n1      n2      n3        n1            the node that leads it;
set B (n4 n5 n6)          n4      n5       n6        n4       the rest of its set follows
```

| a replica for | goes to |
| --- | --- |
| a split | the new shard's **home**, as dealt above. If the home is not fit, already has its share, or has half again the traffic of the emptiest set, it goes to the emptiest. Among more than 16 sets, a home whose first node leads nothing is asked alone at first, and its traffic is not compared. A set borrows a node for a member that does not answer. |
| a repair, a drain, or a move off a degraded or strained node | a node of its own set that holds less than the rest; else a spare node, the same one for all of the set's groups; else the next set |
| consolidation at night | the fullest node with room, whatever its set. The few groups that are left then define the sets. |

A node with the memory for the replica comes before all of these. A repair takes no node that it would put over its limit on accounts, and waits if there is no other.

Many leaders may find the same room, so the receiver has the last word (`crates/node/src/replica/set/reservations.rs`). An invitation says how large the shard is. The node reserves that much, or refuses, and the repair,
move or split goes elsewhere or waits. A copy that outgrows its reservation is dropped if it does not fit. A split or merge is aborted if it fills a node of the receiver.
A replica that replaces one on the same node needs no more room, if it is at most an eighth larger. A node counts its reservations in its answers.

After whole rounds of an operator's splits, as `up`, `drill` and `drill prepare` make them, nodes differ by at most one lead.
One lead is a large difference when there are few: with 128 shards on 120 nodes, eight nodes carry twice what the rest do. For even
loads, use as many shards as nodes, or at least four times as many. With 512 on 120, the busiest node is 17% above the mean.

Sets are not rebuilt once they are mixed. A repair with no spare node leaves some nodes with more partners, and a node that comes
back or joins gets replicas only from later splits, repairs and moves. The journal has the figures.
