# 74. Two backups that begin in one millisecond share a name

**Found by** the outside check.

**How it showed.** The scene `pruning_beside_backups` runs `pennyrail backup` twice at once, eight times. On `1b2a7902` one of them failed in each of two runs, with no fault (D26).
It said "a backup is missing, incomplete or damaged", which was false. The other was whole. The scene had held on `b542a5d6`, in one run.

**Cause.** A backup is named by its time. Both wrote their parts into one folder, and the second to write a manifest logged "has the name of another".

**Fix.** A backup that finds its manifest's name taken begins again under a new one. Its first parts stay in the other's folder, and are deleted with that.

**Test.** `backups_that_begin_in_one_millisecond_are_all_completed_under_names_of_their_own`, in `crates/sim/tests/backups.rs`, which fails without the fix.

**Cost.** The later of two such backups takes twice as long. No format changes.

**What was tried to break it.** Five nodes were each asked for a backup at once, 82 times. All 410 succeeded, and each passed `backups check`. They had 406 names, since two backups of one name share their shards' copies,
and if they also draw the same cut, their manifests are equal and both are confirmed. That is sound: each drew the cut after it began, with a number that no shard had yet reached.
A reading of the code found no fault in these cases either. A write of a manifest that times out fails the backup, and does not begin it again. A backup begins again only when another has been completed, so they cannot all loop.
The first to end cancels the copies that they share, and the other then makes new ones.
