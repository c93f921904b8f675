# 89. `pennyrail backup` could wait for ever

**Found by** a tester of the operator's tools.

**How it showed.** Two of three nodes were killed, and the third was restarted. The command printed nothing and never ended, whatever its `--timeout`.

**Cause.** When its node did not answer, the library chose another, without a bound. A node that has not enrolled shows status but takes no backup, so it was chosen again and again, and no backup began that could have been given up.

The same loop had a second wait without a bound, which was found by reading it. If backups took longer than the policy's interval, the schedule began the next within a tick of the last. A caller asks every 100 ms, and seldom met that gap.

**Fix.** The library gives up after twelve questions in a row without an answer, which is a minute with the usual timeout. The schedule begins nothing within a second of telling a caller to wait.

**Tests.** `a_backup_is_given_up_at_a_node_that_has_restarted_while_no_shard_has_a_majority` in `crates/pennyrail/tests/processes/backups.rs`, and
`a_backup_that_is_asked_for_does_not_wait_behind_one_scheduled_backup_after_another` in `crates/sim/tests/backups.rs`. Both fail without the fix.

**Cost.** A scheduled backup is up to a second late if a caller that waited has gone away.

**What was tried to break it.** The first case was run again, and the other loops of the library and the command line were read. Those over statements, tokens and nodes advance a cursor or use up a set.
Those that wait for routes, for the archive's backlog and for a drain have time limits. `pennyrail up` waits without one on purpose, and says why it waits. The rounds of `load` are a matter of their own.

On real processes, five backups that were asked for beside a schedule of 1 s took 1.5 s in all. The limit of twelve questions was checked only by reading.
