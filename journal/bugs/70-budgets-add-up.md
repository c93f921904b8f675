# 70. Without the archive, the shards' budgets added up to more than a node's memory

**How it showed.** In a run of [bug 36](36-memory-in-an-outage.md#under-a-limit) with the default `--archive-budget`, two nodes of three reached their 512 MiB after 200 s without the archive, and were killed. No shard was near its own budget.

**Cause.** The budget is for each shard, and takes no account of `--memory`, or of how many shards a node holds.

**Fix.** Once a node's replicas together hold a quarter of its memory in unarchived records, the shards that it leads refuse new transfers. One that holds less than an even part of that goes on, so a busy shard does not stop a quiet one, and the sum stays under twice the limit.
A shard that refuses writes its next file as soon as it can. In the first version it waited for its turn, up to 10 s after the archive's return.

**Test.** `without_the_archive_all_of_a_nodes_shards_together_stop_at_its_limit`, in `crates/sim/tests/memory.rs`. Without the limit its node holds 1,677 records, where 1,100 are allowed.

**Cost.** A node needs about 3 GB for each busy shard that is to reach 8 million records. With less it refuses sooner, where it used to go on until it was killed. No format changes.

**What is left.** A leader goes by its own node. A follower with much less memory or many more shards than its leaders is bounded only by their limits, as it is [for accounts while it is down](36-memory-in-an-outage.md#what-is-left), and so are the credits that come from other nodes' shards. `known_bug_70_*` shows it.
