# 2160. A split happened twice

**Found by** a story in the simulator, written to attack the fix of [bug 2000](2000-restored-spares-revive-a-shard.md). It needs packets to come again, which TCP does not do. By reading, two sleeping leaders of the giver would do as well.

**How it showed.** All three first members were restored to before the split, after their shard had been merged away. The giver's messages came again, and the group was activated a second time, with the old balances.

**Cause.** No member had a log, so none could show up the others. Nothing in the messages was fresh.

**Fix.** A new group's leader asks the giver's, through that one's log, whether the split is still unsealed, before it takes its first parcel (`handoff/birthright.rs`). **The question is new in format 7,** so the gap stays open until the upgrade.

**Test.** `restored_memory::nor_do_all_three_*`, which failed under 20 seeds of 20. `known_bug_2160_*` is the same story in format 6, and is expected to fail.
There the revived group answers a read with an old balance, if it cannot reach the archive. If it can, its comparison stops it.

**Cost.** One call and one entry of the giver's, while that packs its first parcel. The seal is no longer.

At first the new group also withheld its consent until it had the answer. On starved machines that made each split 100 ms longer, and the longest wait of the steep dusk rose from 4.9 s to 5.6, over its test's limit. Putting the question ahead of the giver's payments changed nothing there, but is kept.

## Before the upgrade

Three ways to ask in format 6 were weighed, and none was built.

| design | why not |
| --- | --- |
| `Cut`, which goes through the giver's log | Its answer has the prefix and no epoch. A shard that has been split and merged again passes, which is this very story. |
| `Cut`, and then `Load` for the marker | `Load` needs no commit, so a sleeping leader of the giver answers it. It would add two round trips to each split, for half of the gap. |
| The new question, once every node's record supports format 7 | A node may go back until the upgrade, and its record trails. No build may meet what it cannot read. |
