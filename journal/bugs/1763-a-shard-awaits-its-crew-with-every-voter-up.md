# 1763. A shard waited for its crew with every voter up

**Found by** [an independent check](../verification/independent-check-scribes.md) of `ea40b1c4`. **Open,** with no test: it was seen once, and two staged tries without handoffs did not repeat it. Nothing was lost.

| second | |
| --- | --- |
| 0 | The zone of n1 and n4 is copied, with its witnesses. |
| 3 | It starts on that copy without witnesses. n1's replica of shard 00 is not replaced, and later leads. |
| 19 | n0 is paused, and is recorded as out. The crew is n1 and n5. |
| 21 | The zone is reverted to the copy, with its witnesses. Within seconds all faults are healed. |
| 56 | Shard 00 still has `awaits_crew`. |
| 67 | With that zone stopped, `rebuild` mends it. |

All three voters had their replicas, so a unanimous election should have freed it, as in bug 1280. Status also said to bring back n1 and n4, while it listed both as serving.
