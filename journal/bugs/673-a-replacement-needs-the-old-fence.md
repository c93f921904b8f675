# 673. A replacement that could not read the old fence never served

**Found by** the outside check's four scenes `replacement_beside_*`. The fix of [453](453-a-revocation-after-the-close-is-lost.md) caused it.

**How it showed.** The operator could reach the old fence's third place, and the new nodes could not. They waited for ever, where `158f405f` served after 1.1 leases.

**Cause.** The wait ends only once the old cluster's last revocations have been read, and they were always demanded from its fence. But nodes write them to their archive first. The fence is needed only if the restore came from a copy, and nothing told a copy from the original.

**Fix.** Nodes note at their fence which archive they write. A restore from that very archive records so, and reading it is then enough. To go on whenever any old archive can be read lost on paper, since that is bug 453 again.

**Tests.** Those scenes, which fail without the fix, and `a_replacement_from_the_original_archive_needs_no_way_to_the_old_fence`, which was written with it.

**Cost.** One more read after each look. After a restore from a copy, or of a cluster that only `158f405f` has run, the nodes or `pennyrail fence` must still reach the old fence.

**What was tried against it.** Independent testing put an older copy at the original's path. The wait ended, and a revoked token paid: `copy_ends_the_wait.py` in `scripts/fence`. That archive now counts only if it is fenced, and is no copy by its mark or its server. The test has that step too.
