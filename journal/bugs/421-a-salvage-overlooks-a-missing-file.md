# 421. A salvage overlooks a missing file, and a key in it pays twice

**Found by** independent testing of the fix of bug 307.

**How it showed.** A debit was lost, and the healthy shard's file with its credit was missing. The salvage named no file, and wrote the money off. The file was put back, the restore passed, and the key paid again.

**Cause.** The scan read the files that the store listed, so it never asked for one that was absent.

**Partial fix.** The salvage follows the survivors' links, and names each file that is absent. A restore refuses a backup that was salvaged without some file, even if that is back, unless it is given `--skip-history-check`.

**Cost.** Two more walks of the catalogues, and one more listing.

**Still open.** If the file is lost for good, no record of the key survives, so no salvage can rebuild it. Its retry credits the payee again, and the loss account has paid for the first credit. A safe payer's debit in such a file may leave an exposed payee uncredited.

**The tests** are `a_salvage_names_a_missing_file_and_must_be_run_again_once_that_is_back`, and `known_bug_421_*` for the rest. The first script is `salvage_without_a_credits_file_pays_twice.py` in [scripts/salvage](scripts/salvage).
