# 2504. After a restart of all nodes, two of three sometimes elected nobody

**Found by** `nodes_that_do_not_share_the_archive_say_so_and_nothing_is_forgotten`, on busy cores. **It was the test's mistake.** Nothing in the ledger has changed.

**How it showed.** A cluster of three is a second old. All are killed and started again, n2 and n3 with a wrong archive. n2 is killed before the first election. n1 and n3 then elect nobody for a minute.

**Cause.** The test killed its nodes one after another, and waited for each to end. On busy cores n2 and n3 outlived n1 by long enough to elect a leader, and to record n1 as out. When n2 was killed, n1 had not been taken back.
That is [two outages in turn](../decisions/sound-majorities.md#two-outages-in-turn), which the guarantees exclude, and status asked for n2. The rules for a third voter, which were suspected, had no part in it.

The logs of 11 runs that hung, of about 120 on five cores, were read:

| runs | what the logs have |
| --- | --- |
| 6 | n2 or n3 records n1 as out, 0.1 to 0.3 s before all start again. |
| 2 | No such line, but the same stop at the same step. The mark was presumably stored just before its writer was killed. |
| 3 | A second place. The test's last step kills n1 while n3, which has just been restarted, is still recorded as out. This is the failure that had remained with a wait for the first leader. |

With those two mended, 1 run of 40 showed a third place: the wait for n2's return ended before n2 had started, since a new leader misses nobody for a second.
Then 3 of 64 showed a fourth: n3 started late, and n1 and n2 recorded it as out just before n2 was killed.

About 200 runs of a script with simultaneous kills, on an optimised program, had no stop.

**Fix.** The test stops all three before it kills any, and waits until a restarted node has caught up and counts again before it kills the next. It starts n1 only once n2 is dead, so n2 no longer dies during the first election. Only the script's 200 runs tried that. This last form passed 72 of 72 runs on busy cores. [The change is recorded](../verification/test-changes.md#nodes-that-do-not-share-the-archive).

`rebuild::a_rebuild_under_load_*` had also failed once on overloaded cores, and its output was not kept. It passed 24 runs on five busy cores, so its cause is unknown. It too kills two nodes in turn, and would fail if its survivor were recorded as out in between.
