# 100. A shard stays without a leader, since `trust` passes over a replica that was once an old copy

**Found by** the simulator's seeds. No release had this bug.

**How it showed.** Of 20,000 seeds of `--faults sleepers` on `1aff158b`, seed 9009150 ended with a shard that had no leader, though the operator had given `trust` (G10, G11). It reported no wrong answer.

**Cause.** A replica that its group had removed knew of a [boot](../../docs/internals/vouching.md#when-a-witness-is-wrong-boots) of which no voter knew.

| at | what happened |
| --- | --- |
| 6.5 s | n0 had rebooted, and reached only n1, which had slept through its own removal. At n1's pre-vote it gave that boot the number 2. |
| 9.7 s | n0 was put back on a copy, and gave its next boot the number 2 too. No voter knew better. A unanimous election vouched for it, and that reached its disk. |
| 10.9 s | After a power cut n0 met n1 again, heard of the first boot 2, and logged that it was an old copy. That had been true, but the election had mended it. |
| 11.4 s | n4's folder was set aside, so no election could be unanimous, and `trust` passed over n0. |

**Fix.** A message tells of no boot, and makes a replica number none, if its sender is outside the roster and Raft will refuse it for its term or its log. Such a message is counted in no election, so the invariant of `boots.rs` stands.
A sender that is outside the roster and is not behind may be a later member, and is believed as before.

Logging which boot was elected would have closed this seed. It was not chosen, since after two boots beside the sleeper the lost boot is the later one, and no rival.

**Tests.** The script `disks/sleeper-accuses-no-mended-copy` has those two boots, and ends with no leader without the fix. The seed passes, but so it might after any change.
Its mirror image, `disks/trust-refuses-a-copy-that-has-rebooted-beside-a-sleeper`, elected two leaders without the fix, and led to bug 102.

**Cost.** None in speed or format. A removed replica no longer gives away an old copy of which, by chance, it alone has heard. That adds nothing to [what no rule can see](17-old-folders-that-are-vouched-for.md#what-no-rule-can-see), since every voter knows of an elected boot.
A packet of a lost boot that arrives only after the election can still cost a replica its vote until it is replaced, as bug 17 says.

**On real processes** another tester made 209 power cuts, 269 reboots or crashes and 51 uses of `trust`, with 3 and 5 replicas and both releases. No sound folder was refused, and none of 29,528 payments was lost.
All 43 cases of an old copy among three replicas were judged rightly. With five it found [a hole in bug 102's fix](102-an-old-copy-counts-past-the-latest-boot.md).
