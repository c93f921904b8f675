# 412. A restore from a copy of the archive revived a revoked token

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** The token paid, though the restore had reached the original, which has its revocation.

**Cause.** A restore read no revocations at the fence's place, and a third place had none.

**Fix.** Nodes, and a move of the fence, keep the revocations at the fence's place too. A replacement takes them into its source before and after it closes the fence. A rehearsal reads them there if it can within 10 s.

**Test.** `a_restore_from_a_copy_revives_no_token_that_was_revoked_after_the_copy`, which fails without the fix, and `copy_revives.py` in `scripts/salvage`.

**Cost.** A few more requests at each revocation, and at each start of a node.

**What is left.** A revocation that was only in places that are lost, as with `--without-fence`, cannot be known.
