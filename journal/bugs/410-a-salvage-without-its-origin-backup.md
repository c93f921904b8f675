# 410. A salvage of a restored cluster with no usable backup loses balances, and pays a key twice

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** The backup that the cluster came from was pruned or damaged, and a shard was lost. A rider had 5 of 435, and a resent key credited a shop twice. Three variants showed it once each, and the control passed. In one, `prune` counted a salvage's backup and deleted the cluster's own.

**Cause.** As first read: `ledger::salvage::baseline` takes no backup for an empty ledger, which a restored cluster is not, and no ancestor's files are scanned.

**Fix.** The empty ledger is offered only if the cluster began empty. If some keys then have no replica and no backup, the salvage refuses before it halts anything.
If every key has a replica it goes on, and asks the payee's own history, which leads into the ancestors, whether a payment without a receipt was credited. `prune` no longer counts a salvage's backup.

**What lost.** Replaying the ancestors' files. They also hold what the old cluster did after the backup's cut, and nothing but the backup says where that is.

**Cost.** One look-up for each such payment that a survivor remembers. The refusal leaves a cluster that cannot be salvaged, which is [bug 420](420-a-restored-cluster-cannot-be-salvaged.md).

**Tests.** `a_restored_cluster_whose_backup_is_gone_is_not_taken_for_an_empty_one` and `without_its_backup_a_restored_cluster_credits_no_inherited_payment_again`. The first scripts are `pruned_origin.py` and `second_credit.py` in `scripts/salvage`.
