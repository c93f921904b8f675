# 2301. A test of clones took the archive away too soon

**Found by** a loop of `a_roster_that_was_left_behind_*` on busy cores, after it had once failed on an overloaded host. It failed in 2 runs of 63.

**How it showed.** Its second `drain` never ended. The roster stayed joint, and the leader listed both clones as missing.

**Cause.** The logs of one failure show it. The test kills n2, which the leader records as out, so n1 and n3 are a crew. A clone replaces n2, and the leader then drops that record by a write to the archive. The test saw the new roster, and took the archive away 15 ms later, before that write. It then drained n3. A crew's member cannot be removed while the record stands, so the shard rightly waited for the archive.

**Fix.** The test waits until no voter is missing. In a run that passed, the record had been dropped by then anyway, so the story is the same. The ledger is unchanged.

**Test.** It then passed 20 runs of 20 on busy cores. At the old rate that would happen half of the time, so the logs are the better evidence.
