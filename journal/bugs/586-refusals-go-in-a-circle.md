# 586. Before the upgrade, refusals go in a circle

**Found by** independent testing of the fix of [264](264-four-voters-in-three-zones.md), which caused it.

**How it showed.** In format 4, five replicas were on five machines in three zones, and one machine was lost. `policy --replicas 3` said to upgrade, `upgrade` to remove the node, `remove` to drain it, and `drain` to add a machine. The shards served.

**Cause.** Format 4 has no roster for a safe change, so the order is refused.

**Fix.** The refusal and the guide now name the way out, which is to add a machine. That was not run, and has no test.
The refusal itself stays, as a cost of that fix: `158f405f` took the order, but led every shard through four voters, and the leader that takes it cannot tell that each has lost a voter already.
