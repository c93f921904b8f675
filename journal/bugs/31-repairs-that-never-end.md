# 31. A repair never ended, or began late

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
