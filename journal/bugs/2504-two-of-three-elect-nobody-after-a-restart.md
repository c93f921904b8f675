# 2504. After a restart of all nodes, two of three sometimes elect nobody

**Found by** `nodes_that_do_not_share_the_archive_say_so_and_nothing_is_forgotten`, which failed twice on busy cores, and then in 5 of 48 runs that shared 12 cores. **Open.** No fix has been tried.

**How it shows.** A cluster of three is a second old. All are killed and started again, n2 and n3 with a wrong archive. n2 is killed before the first election. n1 and n3 then elect nobody for a minute, though n1 reaches the archive.

With a wait for the first leader, 1 run of 60 on 15 cores still had not ended after 35 s. There n2 had been recorded as out, and had returned. That may be another bug.

**Cause.** It is not traced, and it is not known whether `b3e6f29b` had it. The new rules for a shard's third voter (bugs 2421, 2471 and 2501) are the first suspects.

**Test.** `known_bug_2504_*` is that test unchanged, and either result passes.
