# 407. A restore from a copy overlooked one that was made without the fence

**Found by** independent testing of the operator's tools, which saw the guide's last resort refused, and a reading of that refusal.

**How it showed.** The last resort lacked `--without-fence`. With it, a second such restore from a copy made a second ledger, though it had reached the original, which names the first.

**Cause.** A restore learnt of a rival at the fence's place only from a closing link.

**Fix.** It follows the object `fence` there too. The guide has the option.

**Test.** `a_restore_from_a_copy_finds_a_successor_that_was_founded_without_the_fence`, which fails without the fix.

**Cost.** None.
