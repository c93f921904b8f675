# 1351. A search denies a payment once a part of its index has been deleted

**Found by** the search's author, who listed it as a limit, and excused it in promise 39. **Open.**

**How it shows.** Of ten files, a run has eight. Delete one object under `index/new/`, or the newest under `index/states-1/`. A search for a payment of that file, or of those eight, finds nothing, and has no `unsearched`. Look-ups by payer and key, retries and statements do not use the index.
A damaged object, a deleted run, and a deletion of all the states are noticed.

**Cause.** Only listings say which of those objects exist. Nothing names a new file's terms, and an older state looks whole, though the terms that it lacks were deleted when a later one took them.

**What to do.** Delete all of `index/`, the states last. It is built again from the files.

**Options, none built.** A writer could void the older states before it deletes what its own has replaced. For the terms, each shard's scan could name its newest files, and each file's terms the file before, so that a gap shows. To list `history/` for each search would take minutes.

**The tests** are `known_bug_1351_*`.
