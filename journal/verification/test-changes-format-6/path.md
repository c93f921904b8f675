# Changes to tests, with the commit path

These stories came to their point only by the luck of their seeds, which any change of timing draws again.

| test | why it was wrong | what replaces it |
| --- | --- | --- |
| `rollback::assert_diverged_copy_is_replaced` | It takes the latest folders' log to be the longer. Since logs are shipped, the old copies may log two cuts while they run alone. Both logs then end at the same term and index, and the old one has committed more, so the shard rightly stops. Before the change to the commit path, each of `SEEDS=20..40`, `40..60`, `60..80` and `80..100` failed so. | The latest folders answer four more reads after their payment. The seeds, the point of divergence and every assertion are the same. |
| `restores::a_restored_shard_delivers_receipts_of_both_streams_*` | It needs a backup that holds 136 undelivered receipts. But the backup's coordinator may relay them first, and the test then failed before it had tested anything. | It takes the first seed from 1 whose backup ends with those receipts waiting, and fails if there is none. The restore and its assertions are the same. |
| `overload/flood-meets-a-merge` | The merged shard has 128 places and disks of 200 ms, so it commits 440 payments a second whatever the code does. The flood therefore ended in its 30 s only if the merge was slow, and the giver's sound disks took 7,000 of it. A merge of 5.4 s passed, and one of 3.5 s failed. | The flood and the faults are the same until the merge has ended. Then the disks are healed, and all must end in 15 s where it had 30. It no longer tests a backlog that drains through slow disks. |
| `known_bug_742_a_shard_elects_a_leader_*` | It expected seed 1889 to stall, which it no longer does. Nor does any other of the first 2,500. | It is gone, and the search of those seeds no longer leaves 1889 out. Bug 742 stays open. |
| `known_bug_1320_*` | It expected seed 1 to be late. That seed is now in time, though the bug is not fixed. | It asserts the same promise under seeds 1 to 15. |

The two tests of a seal on machines that become 400 and 1,000 times slower failed too. They are unchanged: [the system was mended](../../bugs/1670-a-seal-went-through-a-follower.md).

## What came back after a second reading

**`overload/flood-outlasts-a-merge`** is the old script: the disks stay slow, and it waits 30 s. The rate alone would allow 44 s, but the old limit holds again, so it stays. It has about half a second to spare, and a quicker merge would use that up.

The old script's failure was no regression of the rate at which slow disks commit. These are the payments committed under seed 0, by the time since the flood's last call:

| | 0 s | 1 s | 2 s | 3 s | 4 s | 5 s | 15 s | 25 s | 30 s | the merge ends | then, a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| eb752d7c | 6,178 | 7,219 | 8,824 | 10,269 | 10,520 | 11,051 | 15,345 | 19,692 | all | at 3 to 4 s | 432 |
| after the changes to the commit path | 5,145 | 6,366 | 7,276 | 7,821 | 8,348 | 8,684 | 13,594 | 18,051 | all | at 1 to 2 s | 468 |

The flood does end nearly 4 s later, mostly since the merge ends 2 s sooner and leaves more to the slow disks. The giver also commits 17% less while the flood lasts, which was not traced. The version that failed was not played again.

**`rollback::diverged_logs_of_one_length_*`** has the case that four more reads took away. The old story no longer stops the shard under any of 60 seeds, so the old copies answer one to five reads, and end one entry short of the latest folders, level with them, or up to three ahead. No read misses the payment, and nothing is paid twice. With level logs the shard serves. With a longer old one it stops, which is [bug 615](../../bugs/615-status-hides-an-old-copy-that-wins.md): status says so, and the third latest folder cures it. The test measures applied entries, so it does not show that it meets level logs of which the old one has committed more.

The two older tests share its story, and are otherwise unchanged.

**A second reader,** a model that wrote none of it, compared `flood-outlasts-a-merge` with the script of `7e23de0a`. Only its comment differs.
