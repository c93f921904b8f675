# 232. A loss account can be opened in another currency

**Found by** reading the code.

**Cause.** A token with the scope `reserve` could open `loss:PNY` with the currency EUR. Accounts are never closed. A salvage that needed that account would then fail with
"an account has entries in two currencies", after it had halted the cluster for good.

**Fix.** A node refuses such an opening as invalid. The ledger's own rule is unchanged, since nodes of 0.1.0 apply the same log.

**The test** is `a_loss_account_cannot_be_opened_in_another_currency`, in `crates/sim/tests/suite/bundles.rs`.
