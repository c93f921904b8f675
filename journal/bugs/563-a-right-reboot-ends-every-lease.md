# 563. A reboot with a right clock ends every lease

**Found by** independent testing of the fixes of time, on real processes. `158f405f` does not have it. The scripts are in `scripts/lease`.

**How it shows.** A node once started an hour behind, and was set right. While the fence is away its machine reboots, and the ledger stops until the fence is back.

**Cause.** Since the fix of bug 560, peers are told a node's first origin in this boot plus its uptime. After the reboot they take the new origin for an hour of uptime.

**Fix.** A node says in each packet that its origin is new, until its clock steps or it has read the fence. The receiver then goes by that peer's wall clock across the reboot, and by both of its clocks from there on. It needs no upgrade.
A new origin can be the only sign of a freeze. So it is excused only if the wall clock has run on with the receiver's uptime, and agrees with the time that the receiver has kept, each to a second. No gain of a wall clock is ever excused.

| option | why it lost, on paper |
| --- | --- |
| The receiver infers a reboot when a peer's steps vanish. | A clock that is set right during a freeze looks the same. That is bug 560. |
| Excuse every new origin. | A clock that had been set ahead, and reboots right, would hide a freeze that it now shows. |
| A step forward moves the origin at once. | The same. |
| Send the boot id and the uptime. | Those say nothing of a peer that had not been heard when the lease began. |

**Cost.** A few bytes in each packet of a node that has rebooted and has not read the fence. One more run belongs to [bug 461](461-a-frozen-quorum-outlives-its-lease.md), as it does in `158f405f`: every clock steps ahead, the store's too, until the nodes follow; a quorum is frozen for just that long; and the last machine reboots with a right clock.
That is the very run of this bug with every date moved, so any fix has it. No clock of that quorum has counted the time, so it is outside the fault model.

**Testing of that fix** found two more ways (`scripts/lease/other_reboots.py`): the node restarted before any peer had heard it, or its clock came up 1.5 s behind.
So packets now carry a tag of the origin in place of the flag, and the receiver sees for itself when that changes. The clock may be 10 s off after the boot, which widens the run above by as much. `nor_does_it_end_one_if_*` failed without that.

**What is left** belongs to [bug 460](460-a-start-with-a-wrong-clock-ends-every-lease.md). A receiver that keeps no right time, as just after a pause of all, excuses nothing. Nor does any, if the machine boots over 10 s off.

**Tests.** `a_machine_whose_clock_was_set_right_reboots_*` failed without the fix. `a_clock_that_was_set_wrong_by_the_length_of_a_freeze_*` guards the lease.

Since log marks, any reboot without the archive can stop a shard, so `right_reboot.py` fails in its control too. `other_reboots.py plain` is the same story with the fence in a third place.
