# 2502 and 2503. What fresh seeds of format 7 found

**Found by** seeds 91,000,000 to 91,000,999 of 18 kinds, and 60 of `leaps`, on `c902c600` with the fix of bug 2500. Some 17,800 ran, and 8 failed. None lost a payment or paid twice. **2502 is open.**

| bug | seeds | how it shows | cause, by the trace of the first |
| --- | --- | --- | --- |
| 2502 | `disaster` 91000561, 91000428, 91000699 | Restored shards never elect a leader, and keep empty replicas. | Their first machine was wiped while their rosters were joint, and a joint roster needs it. |
| 2503 | `salvage` 91000609 | A cut has a record that is dated after the cut's time, so `roll --until` could keep it. | All clocks and the store's had stepped 79 minutes ahead, and then back. [It is fixed](2503-a-sealed-range-has-no-date.md). |

These have been replayed on `9d20bb0e`, and are not fixed:

| seed | failure | what its trace shows |
| --- | --- | --- |
| `disaster` 91000469 | A node keeps one snapshot too many. | The file outlasts two checkpoints. Where it came from was not found. |
| `trust` 91000625 | A node keeps a replica of a group that never served. | Bug 1733 in a sealed split's new group: n4 is recorded as out, n6 loses power, and n5 goes back to before the split. The operator's `trust` and `rebuild` do not free it. |
| `leaps` 91000041 | A receipt is still undelivered at the end. | The leader has no receipt left, and its followers are one entry behind it. Why that entry came so late was not found. |
| `lasting` 91000119 | A payment was in no whole cut for 7 s. | The only fault is a cut link between n0 and n3. The cuts are not whole from then until 7 s later. |

**2502, traced.** The roster goes from n0 alone to all three, and the wipe comes 11 ms after that is committed, and 1.4 ms after its end is proposed. That step is older than the fix of bug 2471, which was blamed at first.
n0 is still the whole of the old half, so this is the loss of a shard's only voter. The simulator allows it because it counts the three names in a joint roster.

The other two could be let elect by themselves. But n0 tells of that commit before it has synced its commit index, so after a crash it can still win as the sole voter, beside them.
A sync there would make it safe, and would move the end of the danger by one commit: the same wipe 12 ms earlier finds no other voter at all. So it was not built.

**Tests.** `known_bug_2502_*` plays the first seed.
