# 1083. The simulated operator trusts no node that holds a state that was set aside

**Found by** seed 227 of `sleepers` at `389f6dc6`, where a shard never got a leader. It is fixed, and was in the simulator alone. At `f9baa29a` the seed passed without the fix, only because its course had moved.

**The cause.** One voter's disk was lost and the other two were unvouched, so the shard needed `trust` on both. One of them lay beside its own old state, which a snapshot had set aside. That state's roster lacks it, so the simulated operator counted it as harmed, and left the whole node alone.
The real command asks that node, and the node passes over any replica that its own roster lacks.

**The fix.** The simulated operator ignores such replicas too. It is still a failure if a node trusts one, or more replicas than were meant.

**Test.** With this change alone on top of `389f6dc6`, the seed trusts one replica on each of the two nodes, and passes. No script stages it.
