# 7. `pennyrail load`, run again, funded accounts twice

**How it showed.** A load was stopped by a partition or by Ctrl-C, and run again as its error advised. In one run 145 accounts held twice
their balance. In another, where the first run's packets arrived during the second, 16,384 did. The audit could not notice, since no money was made.

**Cause.** Each run drew random keys. Its only guard was a read of each account, which sees neither a credit in flight nor a payment that is still in the network.

**Fix.** A load's keys follow from the payer, the payee and a count (`crates/client/src/bulk/series.rs`). A key is sent only once the one before it
is known to have an outcome, and an account's next key only after a rejection. A second run looks those keys up, so it knows what is owed, and waits for the
credits in flight. The distributors are now the same for every load in a currency, since a key binds only one payer. So a load that is resumed with
another `--first`, or run beside another, pays nobody twice either. Draws on the reserve take their keys in the same way, so a late one is shut out, and the distributors end empty.

**Tests.** `a_load_that_is_run_again_funds_each_account_once_however_late_its_first_payments_arrive` in `crates/client/tests/scripted_node.rs` cuts a load at each of its
payments, and lets those arrive at each payment of the next. `commands::loads_that_overlap_and_run_at_once_fund_each_account_once` uses real processes. Both fail without the fix, and both first cases now pass.

**Cost.** Accounts are funded in the order of their ids, not of their keys, which suits the nodes' caches less. A load's keys are dated by the payee's id, before 2005, so the archive lists them as late keys.
A later load in the same currency looks earlier keys up, so it may need the archive, and is slow for ids that lie between those of an earlier load.
A load with nothing left to fund still draws 1 from the reserve, and returns it. A load that an earlier release left unfinished is guarded only by the read, as before.

**Designs that were dropped.** A fixed date for every key sends each payment of a long load to the archive. Fresh distributors for each run fence the old run, but cannot tell when its credits have arrived.
