# 115. A metric said that all keys were served while none was

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `served_keys_ratio` summed to 1 after a power cut with the archive down, on outdated folders, and in a cluster that had not formed. Every read got 503, and the alert `KeysNotServed` could not fire. Status was right.

**Cause.** The metric counted every leader but a sealed merge's giver. Not every leader serves.

**Fix.** It leaves out a leader that waits for the archive, is outdated, or lacks its voters.

**Test.** `no_keys_count_as_served_while_their_leader_waits_for_the_archive`, in `crates/pennyrail/tests/processes/status.rs`, fails without the fix.

**Cost.** None.

**What was tried to break it.** Another tester reran the first case in all five modes, and compared the metric with real payments 45 times, with 1, 3 and 5 replicas, through an upgrade, `trust` and wipes. One sample read 0.75 while all paid, perhaps in a change of leader.
