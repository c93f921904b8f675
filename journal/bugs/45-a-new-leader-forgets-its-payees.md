# 45. A new leader refuses payments to a dead shard that the old one took

**How it showed.** A rehearsal noted that a new leader's cache of payees is empty. That costs only time while the payees' shards answer. But with all nodes of a merchant's shard dead,
payments to the merchant went on until the payers' shard changed its leader, and were then refused (promise 9).

**Cause.** Only a leader checks payees, so only its node caches them.

**Fix.** A receipt proves that its payee exists, and in which currency. A leader now caches the payees of the receipts that it takes over, so it knows every account that has been paid since the outage began.

**Test.** The script `failover/new-leader-knows-the-payees-of-its-receipts`. **Cost.** A new leader does a little more work for each receipt that it inherits.

**Open.** An account that was last paid before the outage is known only to the old leader. Followers would have to cache every payee, which adds a write to memory to each payment on each replica. We did not try that.
The test is `known_bug_45_a_new_leader_pays_a_dead_shards_account_that_the_old_one_knew`, in `crates/sim/tests/scripts/main.rs`.
