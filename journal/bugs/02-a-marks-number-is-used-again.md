# Bug 2: a mark's number is used again

**Found by** a test that failed now and then in CI, and the review of `c61c1d0`.

## How it showed

The two tests `rollback::old_folders_*` failed in 11 runs of 100. All three nodes had started on old copies of their folders, and status said "All is well". The shard served, wrote to
the archive, and so had the latest folders condemned as outdated when they were put back.

## The cause

A mark's number was the highest one committed, plus one. A copy of a folder can end in a `Mark(n)` that was never committed. The true history overwrites that entry, and gives the same n to a file with
later payments. Put back, the copies elect the longest log, commit their own `Mark(n)`, and are behind nothing.

## The fix

A number must be higher than any that it overwrote, and its leader cannot see those. But whoever overwrites an entry leads in a later term, or in a later epoch. So `Shard::next_mark` adds the term to the
highest number, and begins each epoch's numbers at the epoch times 2^40.

Adding the term alone passes both tests on processes, and is not enough. The child of a split begins its terms again, so its first mark was lower than one that its parent had proposed in term 1,000.

## The tests

- `rollback::old_folders_whose_log_ends_in_an_uncommitted_mark_answer_nothing` and `..._do_not_outdate_the_latest_ones` stage the case on processes.
- `a_mark_that_a_later_leader_overwrote_is_behind_that_leaders_own` and `an_overwritten_mark_is_behind_that_of_a_new_group_whose_terms_have_begun_again`, in `crates/ledger/tests/rules/marks.rs`.

The two tests that first showed it were left unchanged, and all four passed 64 runs of 64, four at a time on four cores.

## What was tried to break it

Both tests of the ledger fail when the number is the highest plus one again, and the second fails with the term alone. A restore keeps each shard's epoch, so the numbers still grow after it.
The [search of bug 3](03-doubt-runs-out.md#what-was-tried-to-break-it) copied folders at random steps, and found no old copy that passed for the latest.

On processes, a cluster that the earlier release had founded and marked went on with each of the eight mixes of the two releases, through a power cut and a change of mix. With this release on all nodes, its
old folders were then outdated every time, and its latest ones served again.

## What it costs

Nothing but longer names under `marks/`. No format changes: the number is chosen where the command is proposed. A leader of the earlier release still adds one, so the bug is gone only once every node runs this one.
