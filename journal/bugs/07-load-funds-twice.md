# 7. `pennyrail load`, run again, funded accounts twice

**Found by** the review of `c61c1d0`.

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
`pennyrail bench --shards 4 --accounts 10000000` opened its accounts in 28 to 33 s with all of the fixes, and in 23 to 26 s at `d96b85a` (three runs each, in turn, on 32 cores).
A later load in the same currency looks earlier keys up, so it may need the archive, and is slow for ids that lie between those of an earlier load.
A load with nothing left to fund still draws 1 from the reserve, and returns it. A load that an earlier release left unfinished is guarded only by the read, as before.

**Designs that were dropped.** A fixed date for every key sends each payment of a long load to the archive. Fresh distributors for each run fence the old run, but cannot tell when its credits have arrived.

**What was tried to break it.** One hole was found. A run whose reserve had nothing to spare failed with "the reserve has only 0 left" if an earlier run's payments arrived after it had looked them up.
The test of a killed load slept for 3 s, and so never met that. A load now looks again before it blames the reserve. The test is `a_load_that_is_run_again_needs_no_money_for_the_accounts_that_late_payments_have_funded`, which fails without that.

These held, on three processes with a retry window of 0.1 s, splits and merges throughout, and exact supplies: four equal loads of 100,000 at once, eight small ones at once, and a load killed twelve times.
Loads that run at once take each other's money and must draw again, so the four took 33 s, against 6 for the first to end. None failed to end, but nothing bounded their rounds before [bug 93](93-a-load-is-robbed.md).
A frozen distributor, or a hold on one, stops the load with an error, and it finishes once that is gone. With the archive away, a currency's first load ran, and a later one failed after 60 s, and finished when the archive was back.
A token of 1,000 requests a second finished a load that looked up 20,000 keys. `a_load_is_finished_after_a_restore_that_lost_a_part_of_it` covers a restore, and `backups lost`.
By reading, the keys' old dates close no gap among a bucket's later dates, and no query uses a key's date.
