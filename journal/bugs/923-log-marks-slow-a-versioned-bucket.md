# 923. In a versioned bucket, each log mark made later payments slower

**Found by** two independent tests on MinIO. After 35,000 marks a payment took 59 ms in place of 10, and after 400,000 planted ones 710 ms, for good.

**Cause.** Each mark deleted an old one from its group's one folder, and listed that folder. A versioned bucket keeps each deleted name, and MinIO reads a folder whole. Each mark also read the object `cluster`, which all shards share.

**Fix.** [From format 6 marks lie in a tree of small folders](../decisions/log-mark-tree.md). In any format, a mark reads no shared object.

**Tests.** `no_folder_of_a_versioned_bucket_gains_a_name_with_each_log_mark`, `only_one_successor_counts_when_log_marks_move_to_the_tree` and `a_log_mark_reads_no_object_that_shards_share_and_yet_counts_in_no_other_bucket`. Each failed with its rule taken out.

**What remains.** It ends only at `pennyrail upgrade`. A versioned bucket still stores the deleted versions, until a lifecycle rule expires them, but no listing passes over them.
