# 46. Neighbouring machines hold the same shards

**Found by** a developer, after the run on 863 machines.

**How it showed.** In [the run on 863 machines](../measurements/many-small-machines.md#a-million-a-second-on-863-machines-run-and-not-checked), a shard lost `n108` and `n109` at once. We do not know that they shared a host,
and no promise was broken, since they had different `--machine` labels.

**Cause.** Copysets were filled in address order. So two pairs of neighbours in three shared every shard, and neighbours are the likeliest to share a rack or a host.

**Fix.** In a cluster of over 16 copysets, which is 51 nodes with three replicas, free nodes are taken in the order of a hash. A smaller one keeps address order: there any order puts some neighbours together,
and `--machine` is the way to keep a rack's nodes apart at any size.

**Test.** `in_a_large_cluster_neighbouring_addresses_seldom_share_a_copyset`, in `crates/placement/src/copysets.rs`.

**Cost.** Shards that are already placed do not move. While two builds run together, their leaders may choose overlapping sets, which gives some nodes more partners.

**What was tried to break it.** In the simulator, 64 shards were made on 48 to 60 nodes, on either side of the threshold, with one node to a machine or three. Each node led one or two, and had two partners, or three where nodes were left over.
Two neighbours were then destroyed, and 25 s later every shard had three replicas on three machines. The order depends on each address alone, so leaders still agree, and placing a group on a copyset still leaves the others as they were.
When a cluster passes 51 nodes its free nodes are grouped afresh, and leaders that count differently may overlap, as two builds may.
