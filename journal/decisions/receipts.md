# Receipts

**The problem.** A transfer between shards must be credited exactly once, though either shard may split or merge several
times before the credit arrives, and the record of what was credited must not grow with the ledger's past.

**Options.**

- *Two-phase commit* holds the payer's money on another shard's health, and its locks would have to move in a handoff.
- *A set of credited ids* at the payee grows without end, or needs a second protocol to say when one may go.
- *A counter for each pair of shards* is small, but shards are not stable. NEAR's receipts named a shard, and broke after
  two reshardings.
- *A counter for each stream and key range*, as in TON's prefix-tagged watermarks. We chose this.

**How it works.** A stream is filed under the lowest key of the shard that writes it, moves with that key, and never
restarts. A receipt names only its payee. The receiver's cursor is a step function over the key space: a split clips it,
and a merge lays two side by side, until one delivery over both levels them. There are at most as many streams as buckets,
and a stream that is being delivered has about one step. One that is not is [levelled by its watermark](growth.md).

A credit cannot fail, so nothing is ever refunded: the payee is checked before the debit, accounts are never deleted, and
no balance can exceed the supply.

**What does not work**, each shown by a search of a small model before the code was written: merging cursors by their
maximum loses money, and by their minimum doubles it; crediting a receipt directly because a merge made its payee local
doubles it; and an empty outbox does not mean that a transfer is settled, since a split can part an id from its receipt.
`crates/ledger/tests/rules/receipts.rs` holds the cases.

## A flood across shards

The outbox holds 2 million receipts, so that payments outlive an outage of their payee's shard. The [independent check](../verification/independent-check.md#the-flood-across-shards) filled it with no outage at all: a shard
commits 400,000 batched transfers a second, and one lane, with one delivery on its way at a time, carried 115,000 to 160,000. Settling and audits were then 13 to 15 s behind.

- **A smaller outbox** would drain in time, but would cut the outage that it bridges by as much.
- **Refusing while a lane is long** would refuse everything for seconds just after such an outage.
- **A ration** is what we built. A lane of over 62,500 receipts whose shard is answering takes half as many as it delivers, and a silent one takes all.

We flooded two shards into a third that was merging, on one machine with its network held to 1.5 Gbit/s. The most owed by one shard fell from 456,000 and still rising to 67,000, and 3% fewer were paid.
`pennyrail bench`, with 12 nodes and batches, went from 1.12 to 1.18 million a second, which is chance. One run each.
