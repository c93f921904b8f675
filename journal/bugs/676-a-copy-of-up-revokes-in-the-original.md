# 676. A copy of `up`'s folder revokes tokens in the original too

**Found by** a reading of the fix of [571](571-up-makes-its-fence-anew.md).

**How it shows.** The copy keeps to the original's fence, which is in the original's archive, and stores its revocations there. The original applies them when it starts.

**It must be so.** The copy has the same files in both of these histories.

1. It is a trial, and is deleted. Nobody wants the revocation in the original, but no promise forbids it.
2. It is the live ledger from now on. It is lost, and restored from the original's archive. Promise 19 wants the token to stay revoked.

The first costs a new token. A trial that must touch nothing is a rehearsal, with `up --restore`, and the guide now says so.

**Test.** `a_restore_from_the_original_revives_no_token_that_a_copy_of_a_local_cluster_has_revoked` pins the second.
