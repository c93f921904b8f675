# A replacement always waits out the lease

**The problem.** A false `--stopped`, `--destroyed` or `--reused` let two ledgers spend one balance ([bug 400](../bugs/400-a-false-declaration.md)). [Two checks of the word](checking-declarations.md) had bred bugs 454, 573, 671 and 672, and could not see a node that is started later.
That decision kept the waiver for two reasons: planned restores are quick, and a lost fence cost a week. Both have other answers.

**Chosen.** No declaration shortens the wait. The roll call, the lists of addresses, `--destroyed`, `--reused` and `fence --stopped` are deleted. `init --stopped` stays, as the word that a cluster from before leases needs. `33fabe64` has the deletion, and its parent the design that lost.

**The cost.** An unplanned restore or a salvage takes 16.5 minutes more at the default lease. A planned one shortens the lease one old wait beforehand, while the cluster serves. Each node saves two reads every 2 s, and three after each look.

## How long, when the fence is lost

A link is written at the fence's place first, and copied to the archive afterwards. So the archive could lack one that lengthened the lease, and a week was presumed.

| option | verdict |
| --- | --- |
| A field in the manifest | It needs format 6, and says nothing of a later lengthening. |
| **A copy of the latest link beside each manifest** | No format, and the same decoder. It goes wherever the backup does, even in a copy that lacks `leases/`. Chosen. |
| **Announce a longer lease in the archive before its link** | The archive itself then bounds every lease. A lengthening fails while the archive is away. Chosen. |
| A ceiling that is fixed at the founding | Safe from any copy. But the wait would be the ceiling, and nobody could lengthen a lease beyond it before a planned outage. Not built. |
| A lease may grow only in proportion to the time since the last backup | The wait would grow with the backup's age, by wall clocks. Not built. |
| A longer lease counts only once a backup has it | An older copy of the archive still lacks that backup. Not built. |

**What is left.** The fence is destroyed, the restore has only a copy of the archive from before a lengthening, and old nodes still run out of its sight. It then sees the same as if the lease had never been lengthened, so only a week would be safe in both. `fence --lease` tells the operator to bring copies up to date, and a restore without the fence waits at least for its own `--lease`.
A week is still presumed if the archive has no sound link at all, or has a damaged last link and only backups of `7e23de0a`.

**A fence that is falsely declared gone** cannot be told from one that is. Its nodes stop if any of them reaches the archive that was restored, and otherwise go on.

## Revocations

The end of the wait used to need the old cluster's last revocations, and had to tell the old places from their copies ([bug 763](../bugs/763-a-copy-of-the-old-fence-ends-the-wait.md)). When they were gone, only `fence --destroyed` could end it.
Now a revocation is confirmed only once it is at the fence and that is then found open, so the restore has them all. The end of the wait still reads the old places for 10 s, but waits for nothing.
