# 60. A second restore of a backup brought back a revoked token

**Found by** a developer who searched for more bugs.

**How it showed.** A backup was restored, a token was revoked in the new cluster, and the same backup was restored again. The token worked in the third cluster, as an admin's.

**Cause.** Two fixes met. A restore finds later revocations by following the fences from the backup's archive ([bug 18](18-revoked-token-works.md)). But it has just pointed those fences at itself
([bug 41](41-broken-chain-of-fences.md)), so it passed over every cluster in between.

**Fix.** After it has left its fence, and before it changes the earlier ones, a replacement copies into its own archive the revocations of every archive that it passed. So they also outlast a restore that
is abandoned before it runs, and the deletion of an archive in between.

**Test.** `a_backup_that_is_restored_again_does_not_bring_back_a_token_that_its_first_successor_revoked` in `crates/pennyrail/tests/processes/backups.rs`, which fails without the fix.

**Cost.** A replacement lists each archive that it passed, and writes one empty object for each revoked token. No format has changed.

**What was tried to break it.** A second reader went through a crash after each step of `Archive::fence`, and ran nothing. The earlier fences change only after the revocations have been copied, so until then a later restore still passes every archive.

On real processes, six restores in a row, of old and new backups, revived no token, though three followed a restore that was killed as it left its fence.
At `30d53e97` a token did come back when the *latest* restore was abandoned, its archive deleted, and the fence then deleted as the guide says: nothing led to the archive in between any more.
