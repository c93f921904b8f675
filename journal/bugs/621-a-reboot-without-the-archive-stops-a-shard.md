# 621. One reboot during an outage of the archive stopped a shard

**Found by** independent testing of the lease, with `scripts/lease/reboot_without_archive.py` `reboot`. It is a cost of [bug 17](17-old-folders-that-are-vouched-for.md)'s fix.

**How it showed.** With all three nodes up, payments got 503 until the archive was back, or an operator overruled that. `158f405f` served.

**Cause.** An unvouched replica follows nobody, so the archive must stand in for it. Its replacement takes a commit too.

**Fix.** A unanimous election vouches for it, as after a power cut, and two outright votes leave the winner in no doubt. But the vouched pair won before the third vote counted.
So a leader that is blocked by unvouched voters alone steps down, and a candidate that lacks the archive and hears such a voter holds out for every vote. That only ends a lead and passes over votes, as a network may, so it needs no new argument for safety.
It gives up after 5 s, and tries again 20 s later, since only a winner can be overruled.

**What lost,** on paper. The unvouched voter's refusal of an entry could count as its backing. But no mark would show that entry to a later `trust`, which brings back [bug 94](94-damage-passes-for-a-torn-write.md).

**Test.** `disks/vouched-majority-is-in-no-doubt` was the expected failure. `a_shard_serves_after_each_reboot_*` also has old copies, and a rebooted leader with the longest log. `a_shard_that_holds_out_in_vain_*` has a deaf voter.

**Cost.** If an unvouched voter is heard and no election can be unanimous, the shard has no leader for 5 s in every 25. `trust --without-archive` does nothing in those.

**What is left,** by independent testing of the fix, with `scripts/stand-ins/reboot.py`. `known_bug_621_*` in the simulator shows the hang and the empty disk. `158f405f` served at once in both cases of the script.
Beside a store that hangs, the holdout waits for a request's timeout, so payments stop for 6 to 8 s. Beside one that answers after 40 s they stopped for over 35 s. To hold out once a mark has stalled has not been tried.
And a folder from before a split has no replica of the new half, which therefore waits for the archive, as it does beside an empty disk.

In format 6 such a request fails after 1.5 s. Three reboots on six real nodes, beside a store that hung, stopped payments for 3.2 to 3.4 s. Crews do not help, since their record needs the store.

**With [scribes](../decisions/scribes.md)** neither case waits, as `scribes::it_does_beside_an_archive_that_hangs_*` shows. Without them, to hold out once a mark has stalled would gain little:
the unanimous winner has an unsure vote, and so waits for its reading of the newest mark to fail, which takes the same 1.5 s. That is by reading.
