# 421. A salvage overlooks a missing file, and a key in it pays twice

**Found by** independent testing of the fix of bug 307.

**How it showed.** A debit was lost, and the healthy shard's file with its credit was missing. The salvage named no file, and wrote the money off. The file was put back, the restore passed, and the key paid again.

**Cause.** The scan read the files that the store listed, so it never asked for one that was absent.

**Partial fix.** The salvage follows the survivors' links, and names each file that is absent. A restore refuses a backup that was salvaged without some file, even if that is back, unless it is given `--skip-history-check`.

**Cost.** Two more walks of the catalogues, and one more listing.

**Second fix.** If the file is lost for good, the keys that it may have credited are left undecided. [The decision](../decisions/gaps-in-history.md) has the options and the cost.

**What cannot be fixed.** A safe payer pays one of two shops in a shard that is then lost, and so is the file with the debit. The payer's balance and its stream's number are the same whichever shop it paid, and promise 35 wants another credit in each case.
One more copy would only change which files must be lost, and the fault model trusts the archive. The loss account holds the money.

**The tests** are `a_salvage_names_a_missing_file_and_must_be_run_again_once_that_is_back` and `a_key_does_not_pay_again_though_its_debit_and_the_file_with_its_credit_are_lost`. The first script is `salvage_without_a_credits_file_pays_twice.py` in `scripts/salvage`.
`known_bug_421_*` is the rest.

## In format 6

What cannot be fixed is in the fault model. `money_whose_debit_and_credit_are_both_destroyed_*` runs both histories, and asserts the most that is right in both.
