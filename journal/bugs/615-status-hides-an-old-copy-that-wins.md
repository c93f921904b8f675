# 615. Status hid an old copy that won every election

**Found by** `503_diverged_folder_votes.py --restarted`. It is also the "skipped a payment" that [bug 583](583-an-idle-node-offers-a-hung-disk.md) shifted, in all likelihood: the test gives that message for this stop, and no replica that serves skips anything.

**How it showed.** All three nodes ran on old copies, which is beyond the fault model. Two then got their latest folders back. The shard served nothing, and status said `awaits_archive` or `no_leader`. The first advises `trust --without-archive`.

**Cause.** The copy had been through more terms, or had a longer log, so it won each election. The others could not follow it, so it never got to its comparison.

**Fix.** A winner in doubt that has seen another history in a ballot, and has committed nothing since, says that it is outdated. The stop stays until the operator replaces or wipes that folder:
one latest folder beside two old copies looks the same to the three of them, so none may be erased.

**Test.** `an_old_copy_that_has_led_in_doubt_is_shown_as_outdated_*` and the test of bug 503 failed without it. **The stop is open,** and `known_bug_615_*` shows it.

**Cost.** None.

## A restored leader, and then a power cut

**How it showed.** This part is inside the fault model. A leader is restored with its memory, and writes a longer rival of what both followers have. All three then reboot. It won every election, in doubt, and nobody endorsed it.

**Fixed.** A winner in doubt conceded only to a voter that had not rebooted. It now also concedes to rivals whose logs end in the same term as its own, and whose commits reach at least as far. Old copies that have run on their own have terms of their own.
It drops nothing for that, and the winner needs the archive. The model has always allowed that election.

**Test.** `power_cuts::a_rival_log_gives_way_*` failed without it. The stop above, which is beyond the fault model, stays: in its test the archive has no mark that could decide.
