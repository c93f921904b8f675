# 45. A new leader refuses payments to a dead shard that the old one took

**How it showed.** A rehearsal noted that a new leader's cache of payees is empty. That costs only time while the payees' shards answer. But with all nodes of a merchant's shard dead,
payments to the merchant went on until the payers' shard changed its leader, and were then refused (promise 9).

**Cause.** Only a leader checks payees, so only its node caches them.

**Fix.** A receipt proves that its payee exists, and in which currency. A leader now caches the payees of the receipts that it takes over, so it knows every account that has been paid since the outage began.

**Test.** The script `failover/new-leader-knows-the-payees-of-its-receipts`. **Cost.** A new leader does a little more work for each receipt that it inherits.

**What was tried to break it.** With 50,000 payees, the last were still refused a second after the failover. They shared the queue of popular payees, which gives 16 to the cache in a turn, asks for no turn, and drops
all beyond 131,072. They now wait apart, each once, and turns follow at once until all are cached. With 60,000, every payment then took under 0.3 s, failover included.
The test is `a_new_leader_at_once_pays_every_account_that_was_paid_in_the_outage`, in `crates/sim/tests/long_outage.rs`. The cache holds 524,288 payees, so that is the most that any leader knows.

**Open.** An account that was last paid before the outage is known only to the old leader. Followers would have to cache every payee, which adds a write to memory to each payment on each replica. We did not try that.
The test is `known_bug_45_a_new_leader_pays_a_dead_shards_account_that_the_old_one_knew`, in `crates/sim/tests/scripts/main.rs`.
