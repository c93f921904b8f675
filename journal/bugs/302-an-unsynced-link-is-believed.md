# 302. A link of the fence was believed before it was synced

**Found by** independent testing of storage faults.

**How it showed.** A restore or a move stopped before its sync, and a power cut took the link away. Two ledgers then paid.

**Cause.** A folder shows a name before it is durable, and readers never synced it.

**Fix.** Readers sync a link, a manifest, a revocation or the object `fence` that they found. Each look checks that the held link is still there, and puts it back.

**Test.** `a_link_is_not_believed_until_its_reader_has_synced_it`. Neither case of a restore shows any more. The case of a move stops before its verdict, because the nodes have synced the link and the move now outlasts the power cut. Without that precondition (`scripts/power`) it runs on, and the old nodes stop. All three were run again after [570](570-a-plain-copy-passes-for-the-fence.md), and in each only the new cluster pays. The test has not been run without the fix.

**Cost.** One more read for each look, and a few syncs.

**Why the seeds missed it.** The simulator's archive now loses the files, marks, parts and manifests that a failed write has left. But it stands in for all of `crates/archive`, where this bug was, so only tests on real folders can show a link that is believed too soon.
