# 137. Status said that all was well while the network parted two shards

**Found by** a tester of the fix of bug 122, on real processes.

**How it showed.** Two shards had three nodes each, and a firewall parted the two sets, but not the operator from either. Payments and reads across got 503, and status said "All is well" (D24). Nothing was lost.

**Cause.** A voter's cut shows only within its own shard, and bug 121's probe checked only nodes that vote nowhere.

**The first fix** puts the distinct sets of nodes that hold a working shard in a ring, which any cut into two sides must cross. One node of each set calls one of the next, unless the two sets share a node.
If that gets no answer in a second, every node of the one calls every node of the other. Only if all of those fail too does status give the critical finding `shards_parted`.

| what lost, on paper | why |
| --- | --- |
| Each leader calls the first shard's nodes. | Those would get a peer for each leader in the cluster. |
| Every set calls every other. | The calls grow with the square of the cluster. |

**The test** is `status_says_when_the_network_parts_two_shards`, in `crates/pennyrail/tests/processes/isolation.rs`. It also checks that one node which gets through is enough, and that the finding ends with the cut.

**What it cost.** Each status makes one more call, and one between nodes, for each set. Two nodes of each set gain a peer. Status takes two seconds longer during such a cut.

**What it did not cover.** A cut between two sets alone, which both reach a third, is seen only if they are neighbours in the ring. Nodes of the last release call nobody.
`/readyz` still passed on both sides, since each serves its own shard.

**What was tried to break it.** A tester made 2,807 calls of status on 9 and 18 nodes, among splits, merges and a rolling upgrade, some on one starved core. None gave a false `shards_parted`, `node_cut_off` or `no_majority`. By reading, one call could if all of a shard's nodes died in the middle of it.

## A cut between any two

Each node now reports the shards to which its checks of payees or its deliveries have timed out in the last 15 s. If such a shard works, status has that node call the shard's nodes, and gives `shards_parted` if none answers.
So a failover causes no finding, and the finding ends with the cut. The code is in `crates/monitor/src/cuts.rs`.

Reports alone would call an idle, parted cluster well, so the ring stays. It grows chords up to 128 calls, which is every pair of up to 16 sets. Beyond that, a cut between two sets that both reach the rest shows only once a payment has met it.

The tests are `a_cut_between_two_shards_that_both_reach_the_others_is_seen`, `among_many_shards_a_cut_between_two_is_seen_once_a_call_has_met_it` and `a_node_reports_the_shard_that_its_payments_cannot_reach`.
With a firewall among 12 real nodes, status failed for each of the six pairs of four shards.

## Saying only what was tried

Status still said "All is well" of pairs that it had not tried, and six nodes can already make 20 sets. It also took a node that did not say to have got through.
It now picks *delegates*, a few nodes that between them are in every set, and puts those in the ring. One call between two delegates joins all of their sets, so the same 128 calls cover every pair of shards on any 18 nodes with three replicas.
Links that are left, or of which a node did not say, are counted in the note `links_untried`, and the last line is then "No fault was found".

`status --all-links` tries them all: 2,145 calls for 66 shards on 198 nodes, against 66. To rotate the chords from survey to survey lost on paper, since an open dashboard would in time connect every node to every other.
The tests are `status_says_that_it_has_left_links_untried_*` and `on_eighteen_nodes_every_pair_*`, on scripted nodes.
