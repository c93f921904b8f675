# 1763. A shard waited for its crew with every voter up

**Found by** [an independent check](../verification/independent-check-scribes.md) of `ea40b1c4`. It was seen once, and nothing was lost. **Two causes of such a stop are fixed.** The run's folders are gone, so it is not known which it had.

| second | |
| --- | --- |
| 0 | The zone of n1 and n4 is copied, with its witnesses. |
| 3 | It starts on that copy without witnesses. n1's replica of shard 00 is not replaced, and later leads. |
| 19 | n0 is paused, and is recorded as out. The crew is n1 and n5. |
| 21 | The zone is reverted to the copy, with its witnesses. Within seconds all faults are healed. |
| 56 | Shard 00 still has `awaits_crew`. |
| 67 | With that zone stopped, `rebuild` mends it. |

All three voters had their replicas, so a unanimous election should have freed it, as in bug 1280. Status also said to bring back n1 and n4, while it listed both as serving.

**The copy was from before the member's promotion.** Candidates hold out for every vote once they hear a pre-vote from an unvouched voter. But a replica that its own roster calls a learner never campaigns.
The fix of bug 1280 had it show itself only to a leader that it does not know. If it came back after the others' election, the winner waited for good.
It now sends a pre-vote to every leader that it refuses, which deletes that condition. `lost_members::a_member_of_a_crew_that_returns_as_a_learner_*` failed under 20 seeds of 20.

**The copy held the member's predecessor.** The node then shows a replica of the shard, but not the one in the crew. That is [bug 1733](1733-a-shard-waits-for-a-crew-that-trust-cannot-name.md), which `trust` now ends, and status says so.

**The search.** `lost_members::after_a_zone_has_gone_back_twice_*` plays this story on three to six nodes, with the copy made at any moment of a split, a merge or a repair.
Its first form, which drew that moment by the clock, met no stop in 700 seeds, even before the fix. The second counts the nodes' notes instead, and met the second cause in 4 seeds of 200. It has passed 500.
