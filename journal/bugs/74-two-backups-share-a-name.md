# 74. Two backups that begin in one millisecond share a name

**How it showed.** The scene `pruning_beside_backups` runs `pennyrail backup` twice at once, eight times. On `1b2a7902` one of them failed in each of two runs, with no fault (D26).
It said "a backup is missing, incomplete or damaged", which was false. The other was whole. The scene had held on `b542a5d6`, in one run.

**Cause.** A backup is named by its time. Both wrote their parts into one folder, and the second to write a manifest logged "has the name of another".

**What is left.** No fix has been tried. No backup that was confirmed is harmed, and the command can be run again.
