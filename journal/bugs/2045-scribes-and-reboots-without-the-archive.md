# 2045. With scribes and no archive, reboots delayed and stopped shards

**Found by** one drill of independent testing at the limits, on `0765af22`. **Fixed.** That run was not kept, so the causes are those that give its three symptoms in the simulator and in a smaller drill.

| how it showed | cause | fix |
| --- | --- | --- |
| A leader's reboot held payments for 2.2 s. | A winner with a rebooted voter's vote waited for its reading of the newest mark to fail. | It asks its scribes meanwhile, and goes on once all three endorse it. The reading guards against a rebuild, which has told one of them. |
| After a zone's reboot, shards stayed down until the archive returned. | A node that starts in an outage takes no replica. So an earlier reboot had left a voter that was neither replaced nor vouched for, while the scribes stood in. The next reboot then left the shard in doubt. | A leader that has found no place for a second steps down, and a unanimous election vouches for that voter. |
| A split was refused, since "0 answered". | The drill's cut turned each check's finding of the archive's owner into a failure, and a node then forgot the owner. A real outage sends no such result. | A failure to find the owner forgets nothing. |

**What lost,** on paper. A restarted node that holds replicas could take more before it has found the archive. But a test forbids that, since its address may lead to another cluster's now.

**Tests.** `scribes::so_it_does_through_one_reboot_*` and `every_shard_serves_once_a_zone_is_back_*` each failed without either of the first two fixes. `a_member_takes_no_replica_before_*` has the third.

**Cost.** One more election after such a reboot. A zone that is away together with the archive still stops every shard, as the promises say.
