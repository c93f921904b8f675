# Changing the number of replicas

## The problem

On 1,000 machines, a sweep of 20 ends some shard with a chance of 31% with three replicas, and 1.3% with five. The number was fixed at founding, and only a restore changed it.

## Where the number lives

| option | |
| --- | --- |
| a field of `Policy` | It changes the shape of gossip, orders, the log, manifests and the status that older callers read. Each would need a second variant |
| an order of its own | It needs its own succession, and a `PATCH` with other fields would not be one change |
| **bits of the policy's version** | Chosen. The version already goes wherever the policy does. It costs one new operation, and status and manifests show the number in `cluster_config` |

Only the last was built.

## Safety

The founding number also told a whole roster from one that the first group had as it grew. A short one serves nothing and is never unanimous, since old copies could revive it.
Had that followed the policy, raising it would have stopped every shard until it had grown. So once the number has been changed, the threshold is the least that may be chosen:
three, or a majority of the founding number if that is more. A minority of old disks still cannot make up such a roster.

The rule for zones follows a group's size. A group of three with a lost voter is mended as a group of three before it grows: by the rule for five, its replacement could have
put two of three voters in one zone. A group that shrinks picks the voters to keep by the rule for the smaller size, and repairs first if it has too few of those.

A leader always keeps itself. So shards that shared five nodes may end on different threes, which mixes copysets.
