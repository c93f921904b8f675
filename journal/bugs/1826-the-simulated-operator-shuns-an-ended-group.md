# 1826. The simulated operator left a replica alone because of an ended group's

**Found by** `zones` 60000572, where a split's new shard never got a leader. **The check was wrong.**

A replica that needed `trust` lay beside a harmed one of an ended group with the same anchor, so the operator asked that node nothing. Status showed that the harmed one could not be trusted, and the node would have passed it over.
The operator knew of that only among replicas of one group.

**Fix.** It goes by the anchor, as the command does. It is still a failure if the node trusts the harmed one. No script stages this, and the seed's course has moved.
