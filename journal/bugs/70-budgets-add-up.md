# 70. Without the archive, the shards' budgets added up to more than a node's memory

**Found by** a developer, in a run under a limit on memory.

**How it showed.** In a run of [bug 36](36-memory-in-an-outage.md#under-a-limit) with the default `--archive-budget`, two nodes of three reached their 512 MiB after 200 s without the archive, and were killed. No shard was near its own budget.

**Cause.** The budget is for each shard, and takes no account of `--memory`, or of how many shards a node holds.

**Fix.** Once a node's replicas together hold a quarter of its memory in unarchived records, the shards that it leads refuse new transfers. One that holds less than an even part of that goes on, so a busy shard does not stop a quiet one, and the sum stays under twice the limit.
From a quarter of that limit on, shards write their files early, so that a working archive keeps the node below it.

**Test.** `without_the_archive_all_of_a_nodes_shards_together_stop_at_its_limit`, in `crates/sim/tests/memory.rs`. Without the limit its node holds 1,677 records, where 1,100 are allowed.

**What was tried to break it.** The first version refused transfers while the archive was healthy, since a shard wrote its file early only once it was refusing. A node with 16 shards, `--memory 350MiB` and a retry window of 10 minutes took 32 s
to load 1.5 million accounts, and now takes 10.5 s. `a_nodes_limit_delays_no_transfer_while_the_archive_works` failed then.

**Cost.** A node needs about 3 GB for each busy shard that is to reach 8 million records. With less it refuses sooner, even if its accounts leave room: one shard on a node of 2 GiB stops at 6 million. A small, busy node writes smaller files. No format changes.

## Followers and credits

A leader went by its own node. So a follower with much less memory or many more shards was bounded only by its leaders' limits, and credits from other nodes' shards only by twice each shard's budget.

A leader now applies the same rule for each voter, by [the room that its node last named](36-memory-in-an-outage.md#a-node-that-is-down-or-draining), whether it is up or down. It writes files early for that node's sake too.
Once a node holds twice its limit, credits wait at their senders, except for shards with less than an even part of the limit.

The tests are `a_small_follower_is_given_no_more_unarchived_records_than_it_can_hold`, which was the expected failure and now also has the follower down, and `credits_wait_at_their_senders_once_a_node_holds_twice_its_limit`.
Each fails without the fix. `a_small_followers_limit_delays_no_transfer_while_the_archive_works` guards against the first version's mistake.

**Cost.** In an outage of the archive a shard stops at the limit of its smallest node, even a dead one. Before the upgrade to format 3 a leader still goes by its own node alone.

**What was tried to break it.** The limits for followers and credits were checked only by reading.

**What stays open.** A shard on small nodes still stops before the budget that promise 16 names, since it could not hold that many records. The expected failure is `known_bug_70_without_the_archive_a_shard_serves_to_its_own_budget`.

## With bytes counted

The growth of about 3 MiB a minute that an earlier check left untraced ends after about 35 minutes, which fits the archive's cache filling. Receipts now [share the quota](../decisions/counting-bytes.md) of unarchived records.
The bug stays open. Eight million records take 560 MB, so a smaller node could keep them only on its disk, where every retry, statement, snapshot and handoff would have to find them. That was not tried.
