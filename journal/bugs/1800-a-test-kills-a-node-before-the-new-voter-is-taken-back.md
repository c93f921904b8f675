# 1800. A test killed a node before the new voter had been taken back

**Found by** CI, where `disks::a_damaged_folder_is_set_aside_and_its_node_joins_anew` failed once. Six copies of it on four busy cores failed 3 times in 48. **The test was wrong.**

**How it showed.** A node comes back with a damaged folder, and its replica is replaced. The test then kills the leader, and its last read got no answer in a minute.

**Cause.** All three logs have `recorded_out` for the damaged node, end with the new roster, and lack the line that takes it back. The test waited only until the new voter showed that roster.
The leader then still has to log a recall and store a mark, which takes some tens of milliseconds on busy cores. A kill in that time is [two outages in turn](../decisions/crews.md), for which the promises state a wait.

**Were users misled?** No. Until that mark is stored the leader lists the new voter as missing, so `status` says `short_of_replicas` and fails, and so does `/readyz`. The guides wait for one of those.
`lost_members::a_replaced_voter_is_shown_as_missing_*` now holds both to that, beside a slow archive.

**Not chosen.** The recall could go before the roster's last step, so that one mark commits both. The window would be gone, but payments would wait for the store in each repair, where now they do not.

**Fixed.** The test also waits for `/readyz`. It then passed 96 times in 96 under the same load.
