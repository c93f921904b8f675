# 117. An archive behind a narrow link never caught up

**Found by** a tester of the core, on real processes.

**How it showed.** Eight shards took 2,000 transfers a second, whose history needs 112 KB/s, and the link to the S3 server carried 300 KB/s. After an outage of 180 s no backlog ever fell, even with no load, while the link ran full.

**Cause.** An upload is given up after 30 s however well it progresses, and the next file again took all that was unarchived, up to 262,144 rows. Once the shards together held more than 30 s of the link, every upload timed out.
A backup's parts of 4 MB had the same limit.

**Fix.** The timeout stays, so a hung archive is noticed as soon as before ([bug 110](110-a-backup-waits-for-a-hung-archive.md)). What is sent is sized to fit it, in `crates/node/src/flow/upload_size.rs`.

- After a file has failed slowly, the node's files hold a quarter of its rows. Each full file that is stored raises that again, by twice at most.
- A timeout would lose a backup's whole copy, so parts start at 64 KiB. Each is sized by the last to take 10 s, and grows by four times at most.

A timeout on lack of progress was not tried. The S3 library does not say how much of a request has been sent, and a proxy may take all of it at once.

**Tests.** The simulator's narrow archive now gives an upload up as the server does. `an_archive_behind_a_narrow_link_catches_up_after_an_outage` and `a_backup_is_completed_through_a_narrow_link`,
in `crates/sim/tests/archive_access.rs`, fail without the fix.

**Cost.** Each quartering wastes 30 s of the link. After a hang, a node's files start at 512 rows or more, and need up to nine files to regain their size. A large shard's copy has about six more parts.
A link must still carry, in 30 s, one smallest upload for each shard that shares it: 512 rows, or 64 KiB and one slice of a copy. Reads are as they were: each has 5 s.

**What was tried to break it.** The first case was run again. The link carried nothing that counted for the first minute, while two rounds of uploads timed out. The backlogs then fell, and were gone 160 s after the archive's return, half of that time under load.
Another tester took a backup of 3 MB through a real link of 60 KB/s, in 66 s. In nine runs with 428,000 transfers the store hung, wrote late, lost answers, refused, or was read-only or throttled, beside splits, merges and kills.
All 827,000 entries were read back once each, over 5,000 old keys got their first outcome, and 12 restores were exact.

**The fix caused a bug**, which that tester found. If the store took 10 s for a write of any size, parts never grew, and a backup of 25 s had not ended after 200. Parts now go on growing while they take hardly longer than the fastest did, but never
so fast that a slow link would need over 24 s. `parts_grow_though_the_store_is_slow_at_any_size` fails without that. What is left is a cost: with such a store each copy spends about twelve writes on reaching its size, and that backup takes 110 s.
A further tester reran that case, with the same result. By reading, parts still do not grow if every write takes over 24 of its 30 s.
