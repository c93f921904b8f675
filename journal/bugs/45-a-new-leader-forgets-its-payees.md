# 45. A new leader refuses payments to a dead shard that the old one took

**Found by** a developer, in the simulator.

**How it showed.** A rehearsal noted that a new leader's cache of payees is empty. That costs only time while the payees' shards answer. But with all nodes of a merchant's shard dead,
payments to the merchant went on until the payers' shard changed its leader, and were then refused (promise 9).

**Cause.** Only a leader checks payees, so only its node caches them.

**Fix.** A receipt proves that its payee exists, and in which currency. A leader now caches the payees of the receipts that it takes over, so it knows every account that has been paid since the outage began.

**Test.** The script `failover/new-leader-knows-the-payees-of-its-receipts`. **Cost.** A new leader does a little more work for each receipt that it inherits.

**What was tried to break it.** With 50,000 payees, the last were still refused a second after the failover. They shared the queue of popular payees, which gives 16 to the cache in a turn, asks for no turn, and drops
all beyond 131,072. They now wait apart, each once, and turns follow at once until all are cached. With 60,000, every payment then took under 0.3 s, failover included.
The test is `a_new_leader_at_once_pays_every_account_that_was_paid_in_the_outage`, in `crates/sim/tests/long_outage.rs`. The cache holds 524,288 payees, so that is the most that any leader knows.

**Accounts that were last paid before the outage** were still known only to the old leader. Each payment's entry says that its payees were confirmed, so followers now cache them as they apply it.
The test is the script `failover/new-leader-knows-the-payees-of-the-old`. It costs a follower one look-up in the cache for each payment to another shard, and the cache's memory. We did not measure that.

A node that has restarted, or has taken a snapshot since, knows only the payees that it has seen paid since then. It refuses the others while their shard has no node up, as promise 9 allows.

The followers' cache was checked for wrong entries by reading, and none was found. It takes only committed entries, and only what their proposer had found of each account, whatever the payment's outcome. That comes from a replica that has the account,
here and in `c61c1d0`. A finding is filed under the account that was asked about, also when a fee goes to the payee itself, and a hold's opening carries none.

On real processes, with the payees' shard dead, three new leaders in a row each paid all 30 accounts that had been paid before the outage. None paid an account of another currency, or one that did not exist, though both kinds had been tried before.
