# 2035. A merge of labelled accounts filled the receivers' disks, and they could not start again

**Found by** independent testing of handoffs.

**How it showed.** A shard with 160 MB of labels was merged into one whose nodes had 100 MiB free. They stopped within 4 s, and again at each start.

**Cause.** The size of a snapshot was estimated from accounts, records and receipts alone, which here was 50 times too little. So a node saw that it was short of disk only in the last megabytes, which a window of parcels overran.
And a start must copy the log's last segment before it may delete anything.

**Fix.** The estimate [counts everything](../decisions/counting-bytes.md), and a parcel has about as many bytes whatever it holds. The same merge is now aborted, with under 60 MiB in use.
A receiver says that it is short of disk even if it is also slow or out of memory. A node with under 1 GiB free keeps a file of up to 24 MiB, and deletes it as it starts.

**Tests.** `a_merge_of_labelled_accounts_is_aborted_before_it_fills_a_disk`, in `crates/sim/tests/suite/room.rs`, with the planted bug `copies-weigh-only-accounts`, and `a_node_starts_on_a_disk_that_has_filled_up`, in `crates/pennyrail/tests/processes/faulty_disk.rs`.

**Cost.** A nearly full disk has up to 24 MiB less.

**A node that is leaving** did not also say that it was short of disk, since a packet has room for one condition. From format 7 on, a packet ends with all the ways in which its node is unfit, if the condition hides any. Before that, a node that a handoff is filling names only its disk.
The test is `so_is_one_onto_a_node_that_is_leaving`, with the planted bug `a-leaving-node-hides-its-full-disk`. A survey's answer still has one condition, so such a merge begins, and is aborted with nothing copied.

**What stays open.** A disk that something else fills within two seconds, from over 1 GiB, has no reserve, as `known_bug_2035_*` shows.
