# From three replicas to five in one step

## The problem

One of three zones holds half of any four voters, so [its loss stopped a shard](../bugs/264-four-voters-in-three-zones.md) that changed one voter at a time.

## The rosters on the way

| option | |
| --- | --- |
| catch both learners up, and then promote one after the other | It needs no format, and narrows the window to a commit. A zone that dies then still stops the shard, for good if it is lost. |
| go from three to five with no joint roster | It is unsafe: two old voters, and the third with both new ones, are quorums that do not meet. |
| joint rosters in steps of two | Seven to three would need five voters that keep to the zones' rule, and so repairs that the three do not need. |
| **one joint roster of the old number and the new** | Chosen. Each half keeps to the rule for its own size, so either has a majority without any zone. |

Only the last was built. A founder's group still grows by one, since it serves nothing until it is whole.

## How it is stored

A roster is part of every route, and the library of `158f405f` must go on reading routes. A new variant or field would have made a shard unreachable for it while the joint roster stands, which is without end if the shard then loses its majority.
So the id of the leaving voter now has two ranges that stand for "the last N join" and "the last N leave". In the code it is an enum, `Joint`, so the compiler found every reader of the old field.

That library reads such a roster as "a majority of all, and of all but the last". Between three and five, or five and seven, that implies the true quorum. For a wider change it does not, so in that one commit it could confirm a revocation that too few voters have.

## Learners

Both copies run at once. One after the other would have needed a learner that waits, and may fall behind again, and a second kind of state for it.

A group takes learners only if one survey finds places for all, and gives the rest up if one has no successor. A learner that waited would have kept its shard from merging and from handing over its lead.

A split of a shard that has yet to grow makes a group of the shard's own size. Before, it asked for the policy's number, and was refused for as long as the growth was.

## Which numbers are refused

To refuse four everywhere was simplest, but would break scripts of clusters without zones for no gain. To refuse it only in exactly three zones, as the first fix did, left the zones that join or are drained later.
