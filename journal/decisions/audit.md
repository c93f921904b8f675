# The audit

**The problem.** Show that balances plus credits in flight equal the supply, across shards that go on paying,
delivering, splitting and merging. Sums read at different moments do not add up: a receipt can be counted in its outbox
and again in its payee, or in neither.

**Options.**

- *Pause the shards.* Ruled out: an audit every few seconds would be the worst wait in the system.
- *Running counters, with "in flight" as sent minus received.* No cut is needed, but a lost receipt then looks like one
  in flight for ever. The audit would be true by construction.
- *Numbered cuts, with the number on each delivery, acknowledgement and parcel.* Right, but it needs a rule for each kind
  of message, and a new kind could forget it.
- *Numbered cuts, with the number as a logical clock of nodes.* Chosen. Every packet carries the highest number that its
  sender knows, and a leader proposes `Cut` ahead of anything else. Receipts and handoffs know nothing of the audit.

**What is added up** comes from three kinds of record: each currency's supply, each bucket's sum of stored balances
(kept where an account is written, whatever the reason), and the receipts in outboxes that are above their payee's
cursor in the same cut. `crates/ledger/tests/rules/audits.rs` plants a doubled credit, a receipt dropped before its credit
and a receipt skipped by the cursor, and each shows as the exact excess.

**Only served keys count.** We first meant to count a sealed range's frozen copy unless another cut covered it in a later
epoch. That is wrong if the receiver was activated, and merged back and dropped before it was asked: its absence cannot
be told from its never having served. So a cut that meets a seal lacks those keys, and the audit takes another. Seals last
milliseconds, and one that lasts longer is a range that cannot be reached, which is then the right answer.

**Cost.** A cut reads one sum for each bucket and currency, and no account: 1.9 ms for a lone shard of all 16,384 buckets
(`cargo run --release -p ledger --example measure 4000000`), and in proportion for a smaller prefix. It does not grow with
accounts or history, but it does with the number of currencies in a bucket. A cut shares the pages of unacknowledged
receipts, and a shard with many [adds them up itself](../bugs/37-other-limits-of-time.md#an-audit-was-refused-behind-a-backlog-of-receipts-fixed). Cuts are not durable; only their number is.

**What it cannot see.** Errors that cancel, such as a credit to the wrong account. The history checker sees those.

**Evidence.** Every drill audits every 2 s, and every simulated run about once a second. 4,000 seeds had 23,227 answered
audits, 4,119 of them with money in flight. With the leader's `Cut` ahead of its other commands taken out
(`cut-only-when-asked`), 11 of 1,000 seeds report a wrong total.
