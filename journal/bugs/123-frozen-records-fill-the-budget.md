# 123. A handoff's frozen or staged records filled the budget of the keys that were served

**Found by** a tester on real processes, from a lead of a tester of the core.

**How it showed.** In an outage of the archive, the upper half of a shard filled its budget of unarchived records. The shard then split, and the receiver lost its majority just after the seal.
The archive came back, yet the half that stayed refused every payment until the receiver returned (B8, G9 and G16), and status blamed the archive. A merge's staged records counted against its receiver in the same way.

**Cause.** Admission counted the whole store, but a shard can archive only the buckets that it serves.

**Fix.** A shard keeps a count of its frozen and staged unarchived records, which is derived and so changes no format: `crates/ledger/src/handoff/mod.rs`.
Transfers, credits, the timing of files, the choice of a leader and status go by the rest. A node's memory ([bug 70](70-budgets-add-up.md)) and the check of a merge before its seal still go by the whole.
On a node that is full, the served keys get their even part and no more.

**Tests.** `the_frozen_records_of_a_split_take_nothing_from_the_budget_of_the_half_that_stays`, `the_staged_records_of_a_merge_take_nothing_from_the_budget_of_its_receiver` and
`frozen_records_that_fill_a_node_leave_the_half_that_stays_an_even_part_and_no_more`, in `crates/sim/tests/memory.rs`. Each checks where the served keys stop, too. Each fails without the fix.
The ledger's random tests compare the count with that of a replica that was restored from a snapshot. In the tester's case the half that stays now made 337 payments in 10 s, and status named only the split and the nodes.

**Cost.** While a handoff waits, a replica may hold as much as its two halves would apart. A node with one replica can so reach the bounds that one with many always had: twice its limit by transfers, and three times with credits.
A merge that waits after its seal in an outage may end with two budgets in one shard, which refuses new transfers until it has archived one.
A split's seal visits each moving bucket once more, which was not timed. A leader of the last release counts as before.

**What was tried to break it.** Another tester made six runs with a budget of 10,000 records and a faulty store, in which handoffs were stalled for 3 to 5 s. Every entry was archived once, and every backlog drained. No longer stall was tried.
