# 1010. After a power cut, two sound disks wait for `trust`

**Found by** a second reader of the fault model, which had it among what no design can cover.

**How it shows.** The power goes, and one of a shard's three nodes comes back empty. The shard waits for the operator, and is not repaired meanwhile. Nothing is lost.

**Cause.** An election among unvouched replicas must be unanimous. That rule is older than log marks. Of two disks at most one is an old copy, so the longer log that holds the newest mark's entry seemed to be complete, as in [a rebuild](../decisions/rebuild.md).

**Open, since a fix would lose safety.** Unvouched replicas could vote beside the archive, like a machine that was restored with its memory. But these two histories leave the same two disks, the same empty folder and the same archive:

1. The power goes, and C's disk is wiped.
2. The archive is away, and B is cut off. An operator gives `trust --without-archive`, and A and C confirm a payment. The power goes, and the archive returns. A is put on a copy from before all that, and C's volume is mounted late.

The second is inside the fault model: one disk is harmed, and the operator's word was true. A rule that serves the first spends a balance twice in the second, where today the shard waits until C is mounted.
The script `disks/late-mount-hides-an-overruled-payment` has it. With `trust` given there in place of such a rule, the check reports two debits at one sequence number.

To tell them apart, an overruling would have to be recorded outside its own replicas before it serves. It exists for the time when no store answers, and a cluster of three has no other node.

**Test.** `known_bug_1010_*` is expected to fail.

## With scribes

**Fixed for a shard that has scribes,** from format 7 on, also if the machine never returns. After 10 s the other two elect with all three scribes and the archive. An overruled leader then needed two scribes, so that those knew of its payments.
[The decision](../decisions/sound-majorities.md) has the rules that the model refuted, and the price. **Since [bug 2420's fix](2420-a-restored-machine-undoes-an-overruled-payment.md) the second history above is beyond the fault model,** since B's disk must be given up. So this is no proof any more, and [a fix is left to try](../decisions/overruling.md).

**Tests.** `power_cuts::a_shard_with_scribes_serves_*`, `so_it_does_if_that_disk_was_in_a_crew` and `an_overruled_leader_needs_every_scribe_*` failed without it. In a drill of six nodes with one disk wiped, the shards served 11 s after the machines.
