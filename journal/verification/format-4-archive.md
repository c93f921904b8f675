# The attempt to break the new marks

The question was whether "no silent rollback" (promise 24) is as strong with [the new layout](../decisions/marks-layout.md). The attempt was not made by its author.

## What broke

- [A late duplicate of a sheet's write, or the deletion of one old object, hid stored marks](../bugs/156-stored-marks-are-hidden.md).
- [A mark of format 3 could follow one of format 4](../bugs/157-a-mark-outruns-the-upgrade.md), and was then not read.

The author had suspected the duplicate and the order of formats. Each was shown by a test, and is fixed.

## What held

Three real nodes of `7ef9068b` went through a mixed cluster, four splits, two merges and the upgrade, with only a quarter of the keys busy. Their folders were copied at each of ten stages.
Each set of copies was then started by this build, and two sets by `7ef9068b` too. None served any account, busy or idle, and the latest folders served afterwards.

A restore passes a file that is damaged in the middle. That gives no wrong answer: `damage_anywhere_is_an_error_and_never_other_rows` damages each byte in turn, and the read fails.

By reading:

- A node that dies between the two steps of a first mark only makes readers look further.
- A read that stops at a decisive mark cannot pass a shard, since the shard reaches that mark only with a new marker, and then reads again.
- A sheet that a later leader's mark hides holds only lower marks of those keys.

A store whose latency swings, `backups check` on a long history, and old folders of a restored cluster were not run.

## The changed tests

| change | verdict |
| --- | --- |
| `disasters.rs`, `gateways.rs` and the reader's tests follow new signatures. | As strict. |
| `unmounts.rs` stored its mark in format 3. | Weaker, since that stores it twice and one copy could cover for the other. It now runs in both formats. |
| The simulated archive gives as few marks as the real one may. | Stricter. |

This attempt changed one test, which its fix had outdated. `a_sheet_is_not_written_again_after_a_write_that_may_yet_land` counted two sheets. Its successor demands that the failed write's name is not used again, and keeps the other assertions.
