# 764. A restore that has failed at the old fence cannot be run again

**Found by** independent testing of the fix of bug 675.

**How it showed.** A restore with `--stopped` could not write at the old fence. Once that was mended, each rerun said that the new fence had just been changed.

**Cause.** The first attempt doubted the declaration, so the new fence's first link waited for the old leases. The rerun had no doubt, and made another first link. A change of the old lease did the same.

**Fix.** A rerun keeps that link, and adds one with what it has found itself. No node can have read the first, since the old fence was not yet closed.

**Cost.** One more read in a restore.

**The test** is `a_restore_is_finished_though_it_must_wait_for_other_leases_than_at_its_first_attempt`. The script is `764-rerun-after-a-doubt.py` in `scripts/fence`.
