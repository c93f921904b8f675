# 317. `load` pays an account whose balance has changed

**Found by** independent testing of the operator's tools. A rider topped up and paid while a load was still opening other accounts, and the load paid it too.

**Cause.** Who was due was decided as each account was opened, and payments began once all were open.

**Partial fix.** Each account is read again just before it is paid, which costs one read for each. That was not timed.

**Second fix.** From format 5, a leader proposes a load's payment as `Fund`, which rejects it in the step that would pay if the payee has an entry. The leader knows such a payment by its payer and its key's date, so released callers get the check too.
These payments no longer travel in bundles, which was not timed.

**Still open.** Before the upgrade, and where a shard is narrower than 1/64 of the keys, so that the distributor is on another shard than the account. A receipt cannot be refused.
A distributor for each bucket would end that, but a load's keys are remembered by their payer, so a rerun of an older load would no longer see its payments in flight.

**The tests** are `a_load_passes_over_an_account_that_has_been_used_since_it_was_opened`, `a_loads_payment_is_rejected_if_its_payee_has_been_used_meanwhile`, and `known_bug_317_*`, in which every payment has a receipt.
