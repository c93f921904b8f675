# 493. A merge that waits after its seal can end with two budgets

**Open.** It was recorded as a cost of [123](123-frozen-records-fill-the-budget.md). The listing of promises found that it contradicts promise 16, "No merge may exceed that budget".

**How it shows.** In an outage of the archive a merge stalls after its seal, and the receiver goes on paying. The merged shard then holds more than its budget, and refuses transfers until the archive is back. Nothing is lost.

**Cause.** A seal cannot be undone, and the staged records do not count against the receiver.

**What was tried.** Counting them is what the code did before, and that is bug 123: a stuck merge stops the receiver, though the archive works. Counting them only while the archive is down has not been tried.

**Test.** `known_bug_493_a_merge_that_waits_after_its_seal_keeps_to_one_budget`.
