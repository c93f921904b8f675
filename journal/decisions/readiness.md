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

## One rule for survival

Whether a shard could commit was guessed in three places, each from the lack of recorded trouble ([bugs 2054 and 2055](../bugs/2054-health-was-the-lack-of-trouble.md)). `crates/placement/src/survival.rs` now says it for the census and for each zone in status.

| question | options | why |
| --- | --- | --- |
| How does an untried archive travel? | A new field, or **as a trouble with a fixed text** | A status cannot gain a field, and this way a node of 0.3.0 that takes the census gets it right too. |
| Who tries a follower's links? | Each voter before it answers, or **the taker, by `Reach`** | It works before the upgrade, and all shards with that link share the call. |
| May a link's result be reused? | For a second, or **only by those who had asked before it was sent** | Otherwise a cut passes for that second. |
| Does a harmless cut fail `/readyz`? | No, by the rule, or **yes** | A cut shows only as a timeout, so a pass would take a second and could miss the probe's own limit. |
| Do drains and `leave` ask the rule? | Yes, or **no** | They ask more: that no shard counts on the node at all. The rule would let a voter's disk go. The seeds demand a payment after each `leave`, beside the same faults, and found [one stop](../bugs/2412-a-drain-hands-the-lead-away-from-the-archive.md), in the handover. |

**A wrong guess.** The first rule let any survivor's archive count, as status had, since a leader without one hands over. But it does so only once its own has failed, and a silent store takes seconds to fail. The seeds stopped payments in 17 runs of 1,500.
