# 264. Between three replicas and five, a zone's loss stops the shard

**Found by** the outside check's `three_replicas_to_five_and_back`, on `7dc9c11f`. Nothing was lost, and no answer was wrong.

**How it showed.** `policy --replicas 3` came 0.16 s after a zone had died with two of five voters. The leader demoted a live voter, which left two live ones of four. No shard served until the zone returned.

**Cause.** A leader demotes only while the voters that it keeps are responsive, but one that has just died still passes for that.

**Fix.** Each of them must also have answered since the leader learnt of the policy. The test is `shards_go_on_serving_if_fewer_replicas_are_asked_for_just_after_a_zone_has_died`.

**What is left.** A group still passes through four voters, in either direction, and with three zones one then holds two. So a zone that fails in that time stops the shard, and promise 33 has been weakened to say so.
A joint roster of the three and the five would avoid it. That needs two learners and two leaving voters at once, and was not built.
