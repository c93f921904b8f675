# 264. Between three replicas and five, a zone's loss stops the shard

**Found by** the outside check's `three_replicas_to_five_and_back`, on `7dc9c11f`. Nothing was lost, and no answer was wrong.

**How it showed.** `policy --replicas 3` came 0.16 s after a zone had died with two of five voters. The leader demoted a live voter, which left two live ones of four. No shard served until the zone returned.

**Cause.** A leader demotes only while the voters that it keeps are responsive, but one that has just died still passes for that.

**Fix.** Each of them must also have answered since the leader learnt of the policy. The test is `shards_go_on_serving_if_fewer_replicas_are_asked_for_just_after_a_zone_has_died`.

**What was left.** A group still passed through four voters, in either direction, and with three zones one then held two. Promise 33 was weakened to say so. Independent testing of the known issues showed that a slow spare prolongs that time, and a dead one for good ([343](343-replicas-that-no-zone-can-lose.md)).
Five to seven, through six voters of which one zone may hold three, had the same fault.

**Fix of that.** A group changes to the new number [through one joint roster](../decisions/joint-resizing.md), and promise 33 has a zone's loss again. The roster needs format 5, so a cluster of three zones refuses the order until its upgrade is finished.
An order that `158f405f` has accepted is still carried out one voter at a time in format 4.

**The same mistake elsewhere.** An order was confirmed by a count of voters, and three of a joint roster's five need be no quorum of it. Orders and status now ask the roster.

**Cost.** A leader sends two copies at once. A shard that has a place for only one of them stays at three voters, which bear as much as four. A power cut in the one commit of the joint roster waits for five nodes.
If a voter is lost meanwhile, the first learner that fits replaces it, though the other may be further on.

**Tests.** `a_shard_outlasts_any_zone_*` kill each zone at each roster on the way, for eight pairs of numbers. They, `shards_keep_three_replicas_and_split_while_a_machine_for_the_fifth_is_dead` and
`a_learner_is_given_up_if_the_other_dies_and_has_no_successor` failed without the fix. The simulator had allowed a zone half of an even roster, so no seed could show the bug. It now fails on any such roster.
`the_leader_and_two_joining_voters_are_too_few` is the test of orders.
