# 621. One reboot during an outage of the archive stops a shard

**Found by** independent testing of the lease, with [reboot_without_archive.py](scripts/lease/reboot_without_archive.py) `reboot`. It is a cost of [bug 17](17-old-folders-that-are-vouched-for.md)'s fix, and it is open.

**How it shows.** With all three nodes up, payments get 503 until the archive is back, or an operator overrules that. `158f405f` served.

**Cause.** An unvouched replica follows nobody, so the archive must stand in for it. Its replacement takes a commit too.

**Left to try.** An unvouched voter counts only in a unanimous election, so it cannot help a reverted one to win. Its refusal of an entry might therefore count as that entry's backing.
But no mark would then show that entry to a later `trust`, which brings back [bug 94](94-damage-passes-for-a-torn-write.md) for such an outage. It has not been built.

**Test.** `known_bug_621_*`.
