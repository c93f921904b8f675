# 410. A salvage of a restored cluster with no usable backup loses balances, and pays a key twice

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** The backup that the cluster came from was pruned or damaged, and a shard was lost. A rider had 5 of 435, and a resent key credited a shop twice. Three variants showed it once each, and the control passed. In one, `prune` counted a salvage's backup and deleted the cluster's own.

**Cause.** By reading: `ledger::salvage::baseline` takes no backup for an empty ledger, which a restored cluster is not, and no ancestor's files are scanned.

**Fix.** It is open. No fix has been tried.

**Test.** `pruned_origin.py` and `second_credit.py` in [scripts/salvage](scripts/salvage), as `python3 SCRIPT BINARY [--control]`. CI has no test of it yet.
