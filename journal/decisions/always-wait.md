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

**That was not enough,** as [a second reader](../verification/what-no-design-can-cover.md) showed. With the fence destroyed, a copy of the archive from before a lengthening gave two ledgers, though every declaration was true. `7e23de0a` did not.

| option | verdict |
| --- | --- |
| Ask for the length only if the archive is a copy | A bucket's replica cannot be told from its original, nor can a volume that went back. And `fence --lease` may have been given the copy, or been run by `7e23de0a`, so that the original is the one that does not know. Not built. |
| Presume a week, unless the operator gives the length | Scripts keep working, but one forgotten flag costs a week that nothing can shorten. Not built. |
| Take `--lease` as that word | It already means the new cluster's lease. An operator who wants a shorter one from now on would declare something false unawares. `e48f3fba` used it as an optional floor. |
| **Always refuse without `--longest-lease`, and say what the archive records** | Two ledgers need a false word. Chosen, for `--without-fence` and `--old-place-gone` alike. |

The records stay, since they tell the operator what to declare, and overrule a word that is too short. The word also takes the place of the week that was presumed when no sound link was left.
Only `pennyrail up` still presumes a week, on a copied folder whose original is gone, since it asks nobody. `7e23de0a` did so too. A folder that was renamed is the fence itself, and presumes nothing.

**A fence that is falsely declared gone** cannot be told from one that is. Its nodes stop if any of them reaches the archive that was restored, and otherwise go on.

## Revocations

The end of the wait used to need the old cluster's last revocations, and had to tell the old places from their copies ([bug 763](../bugs/763-a-copy-of-the-old-fence-ends-the-wait.md)). When they were gone, only `fence --destroyed` could end it.
Now a revocation is confirmed only once it is at the fence and that is then found open, so the restore has them all.

`33fabe64` therefore let the wait end without the old places. That weakened promise 19 twice: nodes of `7e23de0a` confirm a revocation after the fence has closed, and any node archives one.
To wait only for a cluster whose backups are older than format 6 would mend the first alone, and needs one more note. So every wait again ends only after a read of the old archive or fence, as in `7e23de0a`.
If both are gone, the operator deletes `leases/replaced`, where `fence --destroyed` did that before. Every revocation that this version has confirmed survives even so.
