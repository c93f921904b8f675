# 493. A merge that waits after its seal can end with two budgets

**Found by** reading. It was recorded as a cost of [123](123-frozen-records-fill-the-budget.md). The listing of promises found that it contradicts promise 16, "No merge may exceed that budget".

**How it showed.** In an outage of the archive a merge stalls after its seal, and the receiver goes on paying. The merged shard then holds more than its budget, and refuses transfers until the archive is back. Nothing is lost.

**Cause.** A seal cannot be undone, and the staged records do not count against the receiver.

**Fix.** They count against its new transfers and accounts while its leader finds the archive failing. To count them always is bug 123: a stuck merge would stop the receiver though the archive works. To delay the activation would break the 2 s of a handoff.

**Cost.** In an outage, the receiver of a stalled merge refuses transfers as soon as the merged shard would.

**Limits.** An archive that hangs counts as failing only once a request has timed out. The closing parcel counts only once it is imported, and credits go on to two budgets, as in any shard.

**Test.** `a_merge_that_waits_after_its_seal_keeps_to_one_budget`.
