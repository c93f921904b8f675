# 1081. A node that has just been switched on says that it is leaving

**Found by** the test of real processes `shards_gather_and_idle_nodes_are_switched_off_and_on`, which failed 6 to 8 runs of 10. It is fixed.

**How it showed.** Two idle nodes were switched on, and two shards were split about 70 ms later. One node or both got no replica. No money was at risk.

**The cause.** A node takes no replica until this run has found its own cluster's id in the archive. Until then it answered a survey with `Leaving`, and the split took that for its last word.
The node also heard of the id only when the whole check had ended, with its trial writes. A print of each survey showed `Leaving` from a restarted node in all 4 failures of 8 runs.

**It is older than it looked.** With 16 clusters on seven busy cores, `7e23de0a` failed 1 run of 4, `b6d456b0` 0 of 4, `97f1b42e` 3 of 4 and a later build 2 of 4. The race is in all of them.
Why the later builds lose it more often was not found.

**Wrong guesses.** That both splits chose the same emptiest node, that the payments' traffic turned them from their homes, and that a dial was backing off. Every node had answered.

**The fix.** The driver reports the archive's owner as soon as it has read it. An empty node that has yet to hear from its archive holds a survey until it does, for `HOME_TIMEOUT` at most, which is as long as a split waits for its home.
A node with replicas answers at once, as before, since others measure the distance to its zone by that answer. To answer `Retry` was rejected, since `Reach` asks the same question and must not fail for a silent store.

**Tests.** The unchanged test passed 24 runs of 24, eight at a time on seven busy cores. `a_survey_of_an_empty_member_waits_briefly_for_the_first_word_from_its_archive` covers the wait and its end.
