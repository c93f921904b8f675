# 2034. Empty shards outgrew a node's memory

**Found by** a review of the design, and shown on real processes.

**How it showed.** With 21 accounts in 608 shards, idle nodes held 337 to 356 MiB of their 256. Nothing stopped the splits.

**Cause.** Every replica had a shelf for each of the ledger's 16,384 buckets, which is 384 KiB. No limit counted replicas.

**Fix.** A store keeps shelves only for the shortest prefix that covers its buckets. A node takes part in no split once it has a replica for each MiB, or is pressed for memory. It still takes a replica that a repair or a move brings.
The same run now stops at 256 shards, with 95 MiB.

**Tests.** `a_shard_takes_no_memory_for_the_buckets_of_others`, in `crates/ledger/tests/rules/footprint.rs`, and `a_split_is_refused_once_its_nodes_have_as_many_replicas_as_their_memory_allows`, in `crates/sim/tests/suite/room.rs`.

**Cost.** Finding a bucket takes a subtraction more, and a multiplication less. 16,384 shards on three nodes need 16 GiB each. Digests and parcels are as before.
