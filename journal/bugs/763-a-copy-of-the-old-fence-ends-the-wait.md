# 763. A copy in the old fence's place ends the wait, and a revoked token pays

**Found by** independent testing of the fix of bug 673.

**How it showed.** The fence was in the archive. The old cluster confirmed a revocation just after the restore, and the new nodes found an older copy at the archive's path. Their wait ended, and the token paid.

**Cause.** That fix refused a copy as the old archive, and then read the same folder as the old fence, of which only the owner was checked.

**Fix.** The old fence counts only if it is closed, and is no copy by its mark. The restore marks it first, since an earlier version may have left no mark, or a stale one.

**Cost.** If the old fence's folder is moved to another volume during the wait, the cluster waits for `fence --destroyed`. A clone of a volume, or a bucket's copy under the same name, still passes if it was made after the restore.

**The test** is `a_copy_in_the_place_of_the_old_fence_does_not_end_the_wait`. The script is `763-copy-with-the-default-fence.py` in `scripts/fence`.

**Second fix.** Independent testing of the first ran a second restore from the copy, which marked it as the original. A restore now only syncs an earlier cluster's copy.
The test is `a_second_restore_does_not_make_a_copy_pass_for_the_old_fence`, and the script `763-second-restore.py`. A copy that is put in place between two attempts of one restore is still marked.

## The last fix

Both fixes tried to tell a copy from the original, which a clone of a volume defeats. The cause was that a revocation could be confirmed after the restore had looked. A node now stores it at the fence, lists that, finds the fence open, and only then answers. A restore closes, and then lists.
The checks of copies at the end of the wait are deleted.

A move of the fence had the same race: it copied the revocations, and then wrote its link. It now copies again afterwards, and `leases/moving-from` makes a restore or the next move finish that if the command has stopped.

**Cost.** A revocation takes four more round trips to the store, and is not confirmed while the fence is away. It is in force at once all the same.

**What is left.** Nodes of `7e23de0a` still confirm without the fence. A replacement takes their last revocations only if it can read the old archive or fence. And a restore `--without-fence` has only those that reached its copy of the archive.

**Tests.** `a_revocation_just_after_a_restore_from_a_copy_is_not_confirmed`, `a_revocation_is_in_force_at_once_*` on processes and in the simulator, and `a_revocation_that_was_kept_during_a_move_*`. The planted bug is `revocation-skips-the-fence`.
