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
