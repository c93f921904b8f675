# 10. After a restore, the tools miscount what was lost

**Found by** the review of `c61c1d0`.

**How it showed.** After machines were lost under load, `backups lost` left out 22,397 payments whose credits were in the archive. The analyst's view, filtered by that list,
came to 5,573,580 more than the supply. And a statement's cursor from after the cut showed the lost entries in the new cluster.

**Causes.**

- `lost` looked only at debits, and shards archive on their own schedules.
- No list of payments can give the analyst's view. A credit that was in flight at the cut is not lost, and yet its row in the old archive must go.
- A cursor names a file. The new cluster reads any file of its ancestors, and the old cluster went on writing files after the cut.

**Fixes.**

- A credit beyond its payee's sequence number in the backup is of a lost payment, unless the backup has a receipt of that payment. It is listed if the debit is not.
- `backups cut` exports each account's sequence number at the cut, and the documented query filters the old archive by that.
- In a restored cluster, a page that starts from a file's cursor reads that entry, finds an entry of the same time and sequence number through the bucket's own catalogue, and goes on from
  there. If there is none, the cursor is refused. Putting the cluster's id in cursors was the other design. It changes the wire format, and would refuse the good cursors from before the cut.

**Tests.** `crates/pennyrail/tests/drills/restored.rs` has one for `lost`, and one that runs the documented query.
`a_cursor_from_before_the_cut_goes_on_after_a_restore_and_one_from_after_it_shows_no_lost_entry` is in `crates/pennyrail/tests/processes/backups.rs`.

**Cost.** In a restored cluster, each archived page after the first takes two more reads, and one for each level of the catalogue. `lost` holds the lost credits in memory too. No format has changed.

**What was tried to break it.** A cursor from after the cut that named a place in memory was not refused. It led to the new cluster's entries of the same numbers, so a caller's pages did not join up.
From format 3 such a cursor has a 16-bit hash of the entry before it, in the top bits of its position, and is refused unless the ledger has that entry. So one in 65,535 is still taken, as is any that was given in format 2.
Those show only the new cluster's true entries. The test is `a_cursor_that_names_a_place_in_memory_is_refused_after_a_restore_only_if_it_is_from_after_the_cut`, which fails without the hash.

`backups lost` was once suspected of listing a payment that was not lost. [The test was wrong](../verification/test-changes.md#a-retry-that-is-replayed-by-its-own-first-attempt).
In over 30 restores of a backup taken under load and handoffs, the list was exactly the payments that a look-up did not find.
