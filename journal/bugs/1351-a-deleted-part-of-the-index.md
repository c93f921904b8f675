# 1351. A search denies a payment once a part of its index has been deleted

**Found by** the search's author, who listed it as a limit, and excused it in promise 39. **Fixed.**

**How it shows.** Of ten files, a run has eight. Delete one object under `index/new/`, or the newest under `index/states-1/`. A search for a payment of that file, or of those eight, finds nothing, and has no `unsearched`. Look-ups by payer and key, retries and statements do not use the index.
A damaged object, a deleted run, and a deletion of all the states are noticed.

**Cause.** Only listings say which of those objects exist. Nothing names a new file's terms, and an older state looks whole, though the terms that it lacks were deleted when a later one took them.

**Fix.** Each such object has an empty witness under `marks/index/`, which is listed before the write ends and deleted with the object. A reader takes the union of both listings. A file with only a witness is read itself. A state with only a witness counts as damaged, so the index is built again.
Nothing that is deleted or put back under `index/` now goes unnoticed, and neither does it matter if the witnesses alone are deleted.

**Cost.** A write, a listing and a deletion more for each file, beside the others. A search makes two more listings, and none more in a row.

**A wrong step.** The witness was at first replaced, not created, at each attempt to see it listed. A store that lists late then never showed it, and no file was written. `payments_and_backups_go_on_without_a_replica_though_the_store_lists_late` caught that.

**What lost,** by argument.

| option | verdict |
| --- | --- |
| Void the older states before deleting what the newest has replaced | It mends the states alone, and not against a copy that is put back. |
| List `history/` for each search | Minutes. |
| Each shard names its newest file, and each file the one before | It would also notice that an object and its witness have both been deleted. But it needs a new command, a chain through splits, merges and writes that were never named, and a witness that passes through the caller, who could then have the index built again at will. |

**What it does not cover.** To delete an object of the index and also its witness hides it. `marks/` is already the record by which a rollback is noticed, and the fault model has the archive keep it.

**The tests** are `a_search_notices_that_*`, which were `known_bug_1351_*`, and `no_payment_is_denied_whatever_is_deleted_from_the_index_or_put_back`.
