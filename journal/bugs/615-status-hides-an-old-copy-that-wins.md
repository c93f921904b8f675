# 615. Status hid an old copy that won every election

**Found by** `503_diverged_folder_votes.py --restarted`. It is also the "skipped a payment" that [bug 583](583-an-idle-node-offers-a-hung-disk.md) shifted, in all likelihood: the test gives that message for this stop, and no replica that serves skips anything.

**How it showed.** All three nodes ran on old copies, which is beyond the fault model. Two then got their latest folders back. The shard served nothing, and status said `awaits_archive` or `no_leader`. The first advises `trust --without-archive`.

**Cause.** The copy had been through more terms, or had a longer log, so it won each election. The others could not follow it, so it never got to its comparison.

**Fix.** A winner in doubt that has seen another history in a ballot, and has committed nothing since, says that it is outdated. The stop stays until the operator replaces or wipes that folder:
one latest folder beside two old copies looks the same to the three of them, so none may be erased.

**Test.** `an_old_copy_that_has_led_in_doubt_is_shown_as_outdated_*` and the test of bug 503 failed without it. **The stop is open,** and `known_bug_615_*` shows it.

**Cost.** None.
