# 500. A reverted leader kept an entry that its successor had otherwise

**Found by** reasoning about [bug 17](17-old-folders-that-are-vouched-for.md), and then shown in the simulator.

**How it showed.** A leader's machine was reverted with its memory, and no other node had a fault. It took one payment before it heard of its successor. Its replica then differed from the others for good, and stayed a voter.

**Cause.** It wrote that payment at an index where it had already written another in the same term. Raft took the two for one.

**Fix.** A replica that ceases to lead drops the entries of its term that it has not committed. A leader steps down for a follower that knows of a later commit than it does. A follower compares the contents of entries, and not only their terms.

**Tests.** Two in `crates/sim/tests/suite/reverted_machines.rs`, which failed under 20 seeds of 20. The first passed as long as the machine's wall clock showed the gap, since the node then dates nothing until it has heard its peers.

**Cost.** A deposed leader's open calls are more often proposed afresh.

**After a restart** the entries came back, since the drop is not logged. Messages now carry [a digest of the log](../decisions/log-marks.md), so the successor's first append finds them, and they win no election.
The test is `nor_does_one_that_is_restarted_before_it_hears_of_its_successor`.
