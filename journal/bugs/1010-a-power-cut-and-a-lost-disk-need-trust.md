# 1010. After a power cut, two sound disks wait for `trust`

**Found by** a second reader of the fault model, which had it among what no design can cover.

**How it shows.** The power goes, and one of a shard's three nodes comes back empty. The shard waits for the operator, and is not repaired meanwhile. Nothing is lost.

**Cause.** An election among unvouched replicas must be unanimous. That rule is older than log marks. Of two disks at most one is an old copy, so the longer log that holds the newest mark's entry is complete, as in [a rebuild](../decisions/rebuild.md).

**Open.** No fix was tried. Unvouched replicas could vote beside the archive, like a machine that was restored with its memory. That needs new arguments for a roster that was left behind
([bug 78](78-a-roll-call-revives-a-roster.md) was such a fix, and was unsafe), for an overruling that one of the two has missed, and for the first entry of a winner that only reads the mark.

**Test.** `known_bug_1010_*` is expected to fail.
