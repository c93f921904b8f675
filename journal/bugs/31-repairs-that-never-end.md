# 31. A repair never ended, or began late

**Found by** the review of `c61c1d0`.

**How it showed.** A spare whose disk hung in the copy, or was full, was never given up, though another spare was idle. Under load, a spare 20 ms away was never promoted.
Each new leader counted a dead node's 10 s from zero.

**Causes.** A learner was dropped only for silence, and such a node answers heartbeats. Promotion needed a lag of 16 entries at most, which is 16 ms under load. Only a leader hears from every member, and it told nobody.

**Fixes.**

- A learner is given up when its copy fails, since that would start from nothing anyway, or when it has synced none of its entries for 10 s. The group tries other nodes first, for a move too.
- A learner is promoted once it has needed 500 ms at most for all that was committed.
- A leader reports silent members to its followers, and they report them to the next leader (`crates/node/src/consensus/absences.rs`). A member that has answered since the election is never taken for absent.

**Tests.** `disks/learner-hangs-in-its-copy`, `a_learner_that_stops_in_every_copy_gives_way_to_another_spare`, `crates/sim/tests/distant_spare.rs`, and
`nodes/repair-outlasts-a-change-of-leader` under 20 seeds. Each fails without its fix. Both first cases on real processes now end in a repair.

**Cost.** The report is a new message, so it is sent only from format 3 on: four small ones every 200 ms at most, for each shard with a silent member.
A learner whose node restarts once is replaced, which takes two more changes of the roster.

**What was tried to break it.** One hole was found. A learner that got on, but always needed over 500 ms, was neither promoted nor given up, though another spare was idle. Once five of its rounds have been no shorter than the one before, it is now
given up. If the group is short of a voter and comes back to that node, it is promoted. The last two tests in `distant_spare.rs` fail without that. A move towards such a node copies the shard again and again, at a low priority.

Stale reports of absence replaced nobody. Each voter in turn was killed or paused for up to 9 s, and the leader too within 10 to 1,200 ms of its return, in 240 runs, and no replica moved.

## A spare that crawls

A copy that made any progress was kept, and rounds were counted only once the learner used the log. So two kinds of spare were never promoted or given up, in 200 s of the simulator with another spare idle:
one that wrote more slowly than the shard grew, and one whose every copy ended after the log had been trimmed.

A copy now fails once more has been added to the shard than there was to copy, which also bounds the changes that its leader keeps for it. A learner that needs a third copy is given up.
Those repairs now end in 41 and 19 s. The tests are in `crates/sim/tests/catching_up.rs`, with one that a slow spare which does gain is kept.

That broke a repair whose only spare was slow: one that had taken 53 s had not ended after 400, since every copy was outgrown alike. A node's next copy is now given eight times as long, while the changes that wait for it stay within the first bound.
The test is `a_slow_spare_is_given_longer_when_there_is_no_other`. The first copy is still wasted: repairs of 35 to 162 s now take 92 to 286, and one of 212 s had not ended after 400.

## The only spare

**The trace.** With the only spare's writes taking 1.5 s, its copy was given up after 27 s, and the same node was chosen again in the same second. The second copy found a shard three times as large, and took 438 s.
So nothing was stuck: the time of a copy grows with the shard at its start, and the wasted one had let the shard grow. With writes of 3 s there was a second cause. A copy of 36 minutes arrived, and was thrown away 21 s later, because its learner stayed behind.

**The fix.** A slow copy no longer fails. It fails only if its member is silent, has lost it, or lets its unsent changes pile up. A leader whose learner is outgrown, or stays behind in a repair, surveys the spares, and gives the learner up only if another answers.
Each time that a node has been given up, a change to it or from it needs a copy that is outgrown eight times as far, so slow spares do not take turns for ever. A voter's copy has no other node to go to, and is never begun again for being slow.

| each write of the only spare takes | 0.5 s | 0.6 s | 0.8 s | 1 s | 1.2 s | 1.5 s | 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the repair took, in seconds | 112 | 133 | 166 | 242 | 364 | 481 | |
| it now takes, with one copy | 50 | 54 | 101 | 130 | 180 | 269 | 2,178 |

**Tests.** `the_only_spares_copy_is_not_begun_again_though_the_shard_outgrows_it`, in `crates/sim/tests/catching_up.rs`, and `the_only_spare_keeps_its_first_copy_though_it_stays_behind`, in `distant_spare.rs`. Each fails without the fix.

**Cost.** While its learner is outgrown, a leader surveys a few nodes up to five times a second. No format changes. A spare that crawls under no load is still waited for, however long it takes, since it does make progress.

**What was tried to break it.** Every spare's writes took 0.6 s. With two and three such spares each was tried once, and the last was kept: those repairs ended in 180 and 312 s. So a copy that makes progress is still thrown away for a spare
that turns out no faster. Drains towards one and two such spares ended in 39 and 113 s.

**What was tried to break it.** On real processes under load, the only spare was put behind a link of 2 Mbit/s. Its first copy was still given up in all four runs, so the repair took about 100 s, against 50 s with a retry window of ten minutes; the causes are below. At 900 kbit/s no repair had ended after 110 s, with or without this fix, and no payment was refused.

## The only spare, behind a narrow link

**Found by** a tester of that fix.

**The trace.** Forgetting a transfer raises its payer's floor, so a burst of transfers that leaves the retry window changes as many accounts at once. The link's window limited only the records that a slice walks, and a slice took up to 2 MiB of
changes beside them. In the simulator one slice of 510 KB held a link of 50 KB/s for 10 s. Nothing behind it could be answered, so after 5 s the copy counted as unanswered.

With that mended, one of 21 runs on real processes still gave its learner up, at about the time when the others ended. That run was not traced, but the simulator showed a second cause that fits it. The last slice is sent again until the
snapshot is installed, and a member that has installed it answers that it has no such copy. A leader that heard of both within one tick took the copy for lost.

**The fixes.** A slice carries only as many changes as its link has just been seen to carry in 2 s, or a window of them, or 64 KiB. The rest follow in later slices. A copy that has arrived never counts as failed.
The other 20 runs at 2 Mbit/s ended with one copy, in 71 to 83 s.

**Tests.** `a_burst_of_changes_does_not_end_a_copy_behind_a_narrow_link` and `a_copy_that_has_arrived_is_not_taken_for_lost`, in `crates/sim/tests/catching_up.rs`. Each fails without its fix.
A first form of the second fix asked for the progress of a member that had been removed, and the seeds caught the panic.

**Cost.** No format changes. A member that takes over 2 s to echo anything gets smaller slices than before, and so keeps up with less load. A backlog that is cut is decoded once more.

**What was tried to break it.** On real processes the only spare was paused for 1 to 3 s at a time, with 0.15 s to run in between, or put behind 5 or 20 Mbit/s, under 1,500 to 10,000 transfers a second, with and without these fixes.
Eight such repairs ended with them, in 12 to 36 s, and the same eight without, in 12 to 47 s. Ten more had not ended after 70 to 130 s either way, and gave up their learner 18 times with the fixes and 15 without; no payment was refused.

## Still open

- **With several spares that are all slow, each is tried once**, and a copy that was getting on is thrown away each time. A leader cannot tell how fast a spare is without sending it a copy, and a group has one learner at a time.
  No fix was tried. The expected failure is `known_bug_31_a_copy_that_gets_on_is_not_given_up_for_a_spare_that_is_no_faster`, in the same file.
- At 900 kbit/s, under the same 250 transfers a second, the first copy is now kept, but had not ended after 200 s (one run). That is probably [bug 118](118-a-link-too-narrow-for-the-changes.md).
