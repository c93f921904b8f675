# Readiness: when may the next machine go?

**The problem.** `/readyz` judged a node by the shards that named it. Each group that no route names needed a rule of its own (bugs [91](../bugs/91-a-split-is-sealed-on-two-copies.md),
[119](../bugs/119-a-givers-nodes-are-never-ready.md) and [132](../bugs/132-readiness-goes-by-a-new-groups-first-members.md)), and no shard names a newcomer ([139](../bugs/139-a-newcomer-is-ready-at-once.md)).
It passed over silent nodes, because load balancers used it too, and a dead shard must not empty those. One probe had two jobs.

**The decision.** `/servez` is for load balancers. `/readyz` needs a *census*: every member of every group, and of every split's new group, has answered since the probe was asked.
The rule is in `crates/node/src/membership/census/evidence.rs`.

| option | verdict |
| --- | --- |
| Each node surveys all others once, when it starts, and then stays ready. | Lost on paper. A start of 1,000 nodes makes a million calls. A newcomer that starts before the old machine goes is still ready after that has gone. Its merit is that a Kubernetes Service could route by it. |
| One node surveys all, for everybody. | Lost on paper. That node's work grows with the cluster, or else its answers are seconds old, and so from before the last machine went. |
| Leaders gossip that their groups are whole. | Lost on paper. A leader takes a second to miss a voter, and gossip does not say how old it is. |
| A tree of leaders, by prefix. | Built. A round costs one call for each shard and one for each follower. A leader passes on at most one for each bit of its prefix. All callers share the rounds, of which there are four a second at most, and none while nobody asks. |

Any node can take any part of a census, since it needs only statuses. So where a leader runs release 0.1.0, its parent in the tree does its part, and a mixed cluster needs no second rule.

**Numbers.** In the simulator, 32 nodes with 32 shards all asked at once. That took two rounds, 128 requests for a status and 284 ms, of which 250 were the pause between the rounds. A survey by each would have made 1,024.
Six real nodes under load were replaced in turn, by the probe alone. Each newcomer was ready after 9.4 to 9.5 s, and no shard was lost.

**What it costs.** Every node is unready while any voter is down, so whoever routed by `/readyz` must change to `/servez`. A "no" takes 0.4 s.
The first key's leader gets one small request for each probe of any node, through the overlay.

**Wrong guesses.** The first version passed over learners. By reading, a learner whose machine has just gone can still be promoted, so it must answer too.
Asking for statuses by tagged ids would have switched off the overlay's first attempts, which it told by the highest id so far. It now passes over tagged ids.

**A cluster that never rests.** At first any shard that fell short failed the whole round, so a pass needed every shard to be quiet just when it was asked. A round now judges such a shard afresh every 50 ms, for up to 400 ms.
These are the shares of censuses that passed in the simulator, with syncs of 10 ms and no fault, of 10 to 22 in each run.

| nodes | splits and merges a second | with one attempt | with retries |
| --- | --- | --- | --- |
| 32 | 10 | 73% | 100% |
| 32 | 50 | 50% | 100% |
| 64 | 100 | 36% | 100% |
| 128 | 200 | 30% | 100% |

**Not measured.** Clusters of over 128 nodes, and the CPU that constant probing takes on small machines.
