# 1333. A winner that lacks its crew gives way to a learner, for good

**Found by** seed 160 of `notices`, at `7854e632`. No release had it.

**How it shows.** One voter is out, the disk of a member of the crew is wiped, and a learner has entries that the leader has since taken back.
Each winner saw that longer log after 500 ms, and gave way to the learner, which cannot campaign. So status never said `awaits_crew`, and the commands saw no shard to rebuild.

**Fixed.** Only a voter counts as a dissenter.

**Tests.** With this change alone, that seed passes at that commit. Later workloads have shifted its draws, but the test of [bug 1803](1803-a-winner-gives-way-to-a-learner-that-is-being-promoted.md) holds this fix too.
