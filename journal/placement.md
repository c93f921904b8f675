# Where replicas live

**The problem.** Replicas moved only when a repair replaced a lost one. So a node could be emptied only by killing it, and
merging saved nothing: each split went to the emptiest nodes, and the four shards left at night could hold twelve machines.
[docs/nodes.md](../docs/nodes.md) says how it behaves now.

## A move is a repair

A move adds a learner, lets it catch up, and swaps it in by joint consensus, exactly as a repair does. So it adds no rule
to what safety rests on. Two things differ. The swap waits until every voter answers, since the joint quorum would
otherwise need the very replica that is leaving. And only the leader knows why the learner is there: a new leader removes it.
Keeping the intent in the roster would save little, as the new leader must start the snapshot again anyway.

A leader can move itself. It commits the swap and hands over, and its successor finishes. Handing over first would have
lost the measurements that the decision rests on, and the balancing of leaders would have handed the lead straight back.

A drain is a mark on the node's *card*, which is gossiped and logged by all. A flag on the node alone would be simpler, but
a wiped node would forget it, and a dead one could be neither drained nor named.

## Gathering with no master

Every node has every route, so each leader can count every node's replicas. Nodes are ranked by that count and then by
address, and a replica moves only upwards. That ends, and needs no agreement. We considered two other designs, and built neither:

- **A fixed order of nodes,** filled from the front. The same machines would be idle every night, but at worst every replica
  must move, even those that are together already.
- **A node decides to retire,** and the leaders then drain it. It moves nothing in vain, but nodes that decide together
  count on the same room.

It is first fit, and not the best packing. With room for three replicas on a node, four shards came to rest on five nodes
in the simulator, where four would do.

## What a node can carry

The first policy went by the share of time that a node's threads work. On [small machines](small-machines.md) that says too
little, and the machine's own CPU says less. This is one leader on 2 cores, with its followers elsewhere, in single seconds
of one run:

| operations a second | 700 | 2,800 | 8,700 | 12,400 | 20,200 | 26,200 |
| --- | --- | --- | --- | --- | --- | --- |
| threads at work | 27% | 25% | 31% | 30% | 45% | 35% |
| the machine's CPU | 56% | 68% | 71% | 76% | 87% | 81% |
| p99 as clients saw it, ms | 7 | 15 | 29 | 29 | 41 | 39 |

Batching absorbs the load, so both figures stay level while the waits grow fivefold. We had meant to use the machine's CPU,
and dropped that on seeing this. **Heat** is the threads' share, counted up to twice over when payments are slow. Waits
alone would not do: a slow disk or a long link would split shards for ever.

Costs do not add, either. Three nodes with four shards each were 35% busy at night, and a node with one was 10 to 30%. So
two heats are combined as the root of the sum of their squares. Work that does add comes to 1.42 times that at most, and each
limit for merging or gathering, times 1.42, is under the limit that would undo it. Slow payments could still carry a
node across that gap; it would then go back and forth no more often than `merge_after`.

Heat was not enough at the rush. [small-machines.md](small-machines.md) has what it got wrong, and what is still unmended.

## Herds

A handoff waits while any of its six nodes is in another copy, and puts up with one more copy for each 5 seconds that it has
waited, or 2 if its node is hot. A strict limit of one would make a gathered cluster split its shards one after another
just when the rush comes.

Two races let herds through at first, and scripts found both:

- A learner was created up to 200 ms after it was chosen, and meanwhile its node told other leaders that it had room.
  `nodes/memory` ended with a node over its limit. It is now invited at once, and routes are checked for learners.
- Siblings start measuring when their split ends, so both found their nodes free at the same moment (`nodes/herd`). Each
  meter now starts at a random phase. Two leaders can still choose one node within a survey's round trip; that costs only time.
