# 28. A sealed range stayed unserved while the giver's leader could not reach the receiver

**How it showed.** At the seal, the giver's leader lost its links to the receiver's nodes. Both groups had a majority, and the range was not served until the cut healed.

**Cause.** Only that leader sent the closing parcel, and only straight to the receiver's voters.

**Fix.** Once the parcel has gone unanswered for 150 ms, it is also sent to each of those voters through another node: each follower in turn, and then a random outsider.
It needs no answer, since gossip brings the receiver's new route. Any release forwards such an envelope, so there is no new format. Handing the lead over was not chosen, because the successor may be cut off too.

**Tests.** `hard-cases/giver-cut-from-its-receiver`, which is the first case, and `a_sealed_range_is_served_within_two_seconds_whichever_links_between_the_groups_are_cut`,
which cuts links by chance and in either direction at the seals of 120 splits and merges. Both fail without the fix.

**Cost.** While a sealed range's receiver is silent, its giver sends 20 more parcels a second.

**Still open.** A parcel that is damaged after the seal costs a whole copy, which for a large shard outlasts 2 s.
`known_bug_28_*` in `crates/sim/tests/scripts/many_seeds.rs` shows it. No fix has been tried. A checksum on each parcel would mend damage on a link, but not in memory.
