# 28. A sealed range stayed unserved while the giver's leader could not reach the receiver

**Found by** the review of `c61c1d0`.

**How it showed.** At the seal, the giver's leader lost its links to the receiver's nodes. Both groups had a majority, and the range was not served until the cut healed.

**Cause.** Only that leader sent the closing parcel, and only straight to the receiver's voters.

**Fix.** Once the parcel has gone unanswered for 150 ms, it is also sent to each of those voters through another node: each follower in turn, and then a random outsider.
It needs no answer, since gossip brings the receiver's new route. Any release forwards such an envelope, so there is no new format. Handing the lead over was not chosen, because the successor may be cut off too.

**Tests.** `hard-cases/giver-cut-from-its-receiver`, which is the first case, and `a_sealed_range_is_served_within_two_seconds_whichever_links_between_the_groups_are_cut`,
which cuts links by chance and in either direction at the seals of 120 splits and merges. Both fail without the fix.

**Cost.** While a sealed range's receiver is silent, its giver sends 20 more parcels a second.

**A damaged parcel.** One that was damaged after the seal cost a whole copy, which for a large shard outlasts 2 s. From format 3 each parcel travels with a checksum, and the receiver's node refuses one that fails it before anything is logged,
so only that parcel is sent again. The test is `a_large_range_whose_closing_parcel_is_damaged_is_served_within_two_seconds`, in `crates/sim/tests/scripts/many_seeds.rs`. It costs a new operation, and a hash of each parcel at either end.

**Damage in memory.** A parcel that was damaged before its checksum was made, or after it was checked, still cost a whole copy. From format 5 [only the buckets that differ](../decisions/patching-a-spoiled-copy.md) are copied again.
The tests are the former `known_bug_28_*`, and `a_patch_mends_any_damage_to_a_closing_parcel_*`, which flips each bit in turn and first sends a patch that mends nothing.

**It once seemed fixed.** `known_bug_28_*` stopped panicking, and we guessed that forgetting archived records had made its range small. A trace showed that the first copy had come to outlast the 11 s
that the script gave it, so the damage and the payment both came before the seal. The test of the checksum shares that script, and so tested nothing either. Both wait for the seal and assert it, and the bug shows again.

**What was tried to break it.** Two holes were found, and both are mended.

- A seal with over 2 MiB of changes makes several parcels, and only the last took the detour, so the range stayed unserved. All that may be missing now go. `hard-cases/giver-cut-off-with-a-large-seal` shows it.
- On links of 100 megabits, such a parcel held up the heartbeats to a follower. While the receiver was away, the giver's other half had 11 elections in 5 s. Detours are now paced to 10 MB a second, and wait while the
  receiver answers. `hard-cases/detours-on-slow-links` shows it. The price is that a seal of many megabytes can outlast 2 s if it needs the detour.
  That is by reasoning: the script of the large seal still passed with four times its load and slices.

With three parcels in ten damaged on the link, in place of the seeds' damage in memory, all of the test's seeds passed and no copy was spoiled.

The detour held in clusters of 16 and 30 nodes with seven shards, and when the giver's or the receiver's leader was killed at 30 moments within 300 ms of it. The giver was also cut off at 300 moments of a split under load, so that some splits aborted and some ended.

The first pacing sent even small parcels one to a turn, which delayed them by 100 ms on a swamped node. In [the test of bug 44](44-late-recovery-from-an-overload-everywhere.md) it also shifted the run of seed 7 to 19 groups, over that test's bound of 18, where seven other seeds gave 14 to 16.
Half a megabyte now goes at once. Why that run made so many groups was not traced, so another shift may pass the bound again.
