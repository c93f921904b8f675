# 2033. Changes of labels ignored the memory limit while the archive was away

**Found by** independent testing of the limits.

**How it showed.** Without the archive, nodes of 1 GiB refused transfers, but took changes of labels until they passed their memory, after about 450,000.

**Cause.** Labels and freezes stopped only at three times a shard's budget, which is at least 24 million records. They never asked what the voters' memory allows.

**Fix.** Every command [has a cost](../decisions/counting-bytes.md), and one place admits by it. Labels stop where transfers do, and freezes at three times the voters' quota. The same run now stops at 105,000 changes, with 449 MiB.

**Tests.** `without_the_archive_labels_stop_at_a_nodes_limit_and_freezes_at_three_times_that`, in `crates/sim/tests/suite/room.rs`, and the planted bug `labels-cost-no-records`.

**Cost.** In an outage of the archive, labels and new currencies are refused at the budget. A retry of a change that has been made is still answered.
