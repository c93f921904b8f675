# 393. The folder of secrets does not outlast a full disk or a power cut

**Found by** independent testing of power cuts and storage faults, on `158f405f`.

**How it showed.** `credentials` met a full disk, was run again, and succeeded with an empty `node/secret` or `ca.pem`. A power cut after `credentials` lost the whole folder,
and one after `rotate prepare` lost `rotation/old`, after which every step failed.

**Cause.** Files were written in place, and counted as made if they existed. The parents of new folders were never synced.

**Fix.** A file is written beside its place and renamed. New folders' parents are synced, and so are the deletions of `finish`, or the old credentials could come back.

**Cost.** A few more syncs.

**Tests.** `a_write_that_fails_leaves_nothing_that_a_second_run_takes_as_made`. The power cuts need a file system that forgets, and were checked only with the case that first showed them.
