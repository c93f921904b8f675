# 74. Two backups that begin in one millisecond share a name

**How it showed.** The scene `pruning_beside_backups` runs `pennyrail backup` twice at once, eight times. On `1b2a7902` one of them failed in each of two runs, with no fault (D26).
It said "a backup is missing, incomplete or damaged", which was false. The other was whole. The scene had held on `b542a5d6`, in one run.

**Cause.** A backup is named by its time. Both wrote their parts into one folder, and the second to write a manifest logged "has the name of another".

**Fix.** A backup that finds its manifest's name taken begins again under a new one. Its first parts stay in the other's folder, and are deleted with that.

**Test.** `backups_that_begin_in_one_millisecond_are_all_completed_under_names_of_their_own`, in `crates/sim/tests/backups.rs`, which fails without the fix.

**Cost.** The later of two such backups takes twice as long. No format changes.
