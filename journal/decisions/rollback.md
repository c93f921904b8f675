# A shard that is older than its archive

## The problem

All three folders of a cluster were put back from a copy, beside the archive as it was by then. The cluster served, status said "All is well", and the reserve
got a second entry 7. `crates/pennyrail/tests/processes/rollback.rs` does this, and on the build before it failed with
`Ok(Commit { sequence: 7, .. })`.

The witness covers only a copy that comes back in the same boot, or the one after, and at the same path. Otherwise the copies are unvouched, and three unvouched
voters agree unanimously. Only the archive has seen more than they have.

## The options

Only the last was built. The others fell to a case on paper.

| the archive holds | fails when |
| --- | --- |
| nothing new: look for files that no shard names | A leader that dies between a write and its `Archived` leaves such a file in a sound cluster. It also reads the whole archive. |
| each group's log index, or each account's sequence number | The old copy starts while the archive is down, as it must be able to, and counts past the number. |
| the epoch, and a count of files | The old copy splits while the archive is down, and its epoch passes the archive's. |
| one counter for each shard, the greater of two after a merge | A busy sibling's counter hides a rolled-back half. |
| **a number for each key, raised only after the comparison** | Two copies of a cluster that run at the same time can both pass, and raise the same number. |

A number for each key sounds dear, but cursors are that already: a step function over the keys, which handoffs and snapshots carry. The marks are the cursor of
one more stream.

The mark is committed *before* the file is written. The other order leaves a moment in which the archive has rows that no mark covers.

The verdict is a log entry. A deposed leader can rightly be behind its successor's marks, and must not condemn the shard; and as part of the state the verdict
outlasts a restart without the archive.

## What it costs

One commit and one empty object for each file, and [a round of listings](marks-layout.md) for each new leader or marker. After an unvouched start, requests wait for those. At first they waited for a second at most, which was [bug 3](../bugs/03-doubt-runs-out.md).

## What it does not cover

- Entries that were never archived. A copy from the last few seconds is not older than the archive.
- Whatever old folders confirm after an operator has told them not to wait for the archive.

## A wrong guess

The test's first version reused its client, and got silence where it expected the old folders to serve. That client knew a later term, and so ignored their redirects.
