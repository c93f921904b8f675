# 2031. A dead shard ran the healthy shards' nodes out of memory

**Found by** independent testing of the limits.

**How it showed.** Six nodes had 1 GiB each, and two stopped. Payments to the dead shards went on, and their senders' nodes passed 1 GiB after 1.65 million with a reference, 4.4 million plain ones, or 130,000 with seven fees.

**Cause.** The limit on receipts was a count for each shard. Nothing added it up over a node's replicas, and terms weighed nothing.

**Fix.** Receipts and their terms [are weighed](../decisions/counting-bytes.md), and share the quota of unarchived records. Once that is full, a shard that holds over half an even part lets no backlog grow beyond the 3,907 receipts that every other shard may have.
So payments between healthy shards go on. The same three runs now stop at 754,000, 2.98 million and 48,000 payments, with 627, 726 and 492 MiB.

**Tests.** `the_receipts_for_a_dead_shard_stop_at_the_memory_of_their_senders_nodes`, in `crates/sim/tests/suite/room.rs`, and the planted bug `receipts-weigh-nothing`.

**Cost.** Two million plain receipts need 720 MB of `--memory`, and a smaller node refuses sooner. While receipts fill the quota, its shards write smaller files, and bear a shorter outage of the archive. No format changes.
