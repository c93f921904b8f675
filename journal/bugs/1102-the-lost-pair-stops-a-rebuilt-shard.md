# 1102. The lost pair of a rebuilt shard stops it for good

**Found by** a tester, on real processes, on `e49d634c`. No release had it.

**How it showed.** A shard was rebuilt and repaired. The lost pair started on its folders while the new voters paused for 2 s. The shard then had no leader until the pair was stopped, and status said `shard_outdated` at times.

**Cause.** The pair is a majority of the old roster, so PreVote does not hold it back. Its winner read a log mark of a later term, stepped down to that, and won the next. Each such term deposed the rebuilt group's winner, whose next mark had a later term again.
The pair was not deleted, since that waits for a look-up in the shard. Its terms came by two ways: in Raft's messages to the survivor, and in its route, since routes are ranked by term before roster.

**Fix.** Nothing new is stored or sent.

| rule | script in `crates/sim/scripts/rebuild` that fails without it |
| --- | --- |
| A replica that has heard of a later roster without it steps down, and does not campaign. | `lost-pair-has-heard-of-its-removal` |
| A member takes no term from a replica that it knows to have been dropped. | `lost-pair-reaches-only-the-survivor` |
| A route claims a term only once its winner has taken office. | the same |

`lost-pair-returns-during-a-hiccup` is the tester's story. It was stuck under 20 seeds of 20. The first rule also ends that part of [1101](1101-the-lost-pair-is-overruled.md) in which the pair had heard gossip, unless it has restarted since.

**Options that lost.** To rank routes by roster first would disagree with the release before during an upgrade. To give the pair up in a logged fate needs a format, and reaches the pair no sooner than a route does.

**A wrong guess.** The first two rules were thought to be all. The second one's script still counted two elections, and its trace showed the route.

**What is left.** A member that has restarted from a snapshot has forgotten who was dropped, until it sees that replica's ballot. One heartbeat may then cost an election.

**Found on the way.** The third rule changed the course of seed 62, which then stuck. A node held a voter and a state that was set aside, and status did not say that `trust` passes over the second. So the simulator's operator trusted neither. Status now says so.

It changed seed 190 too, in which a failover then took 1.08 s. The new leader needed a voter that needed a snapshot, and that voter spent a second on a look-up which only this shard could answer.
A snapshot now waits 0.3 s for that, and then sets the old state aside.
