# 672. Without the old fence, `fence --stopped` tried no address

**Found by** a reading of the code, for [671](671-a-stranger-keeps-a-wait-from-ending.md), and by independent testing of restores.

**How it showed.** A restore with `--without-fence` saw a paused node, and waited. `fence --stopped` then ended that wait. So did `--destroyed`, once the old fence's place was lost during a wait. Both clusters could serve.

**Cause.** Only a restore fell back on the archive's list of addresses.

**Fix.** Every check of a declaration does.

**Tests.** `a_node_that_outlives_its_fence_*` and `a_node_whose_fence_is_lost_during_the_wait_*`. Both fail without the fix.

**Cost.** One more small object for each restore.

**What was tried against it.** The first fix read that list in the old archive, and took an error for an empty list. Independent testing then ended the wait from a machine without that archive: `old_archive_unread.py` in `scripts/fence`.
A restore now copies the list to the new archive, and an error refuses the declaration. The first test has the old archive away.
