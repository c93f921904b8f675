# Scribes stand in for a replica

**The problem.** [Crews](crews.md) took the store off the path for a replica that is gone. A straggler still cost a mark for each commit, a killed leader up to 197 ms, and one node together with the store stopped a shard.

## The rule

A group of three may have three *scribes*. Each keeps a term, the leader that it was promised to, and a tip.

- A majority of voters and **all three** scribes commit and elect with no archive.
- While a log has scribes, a mark or a crew needs **two** of them beside it.

So two quorums share two voters, or two scribes, or are ordered by the archive. Crews and scribes need know nothing else of each other.

| design | verdict |
| --- | --- |
| Each scribe is paired with the replica in its zone. A mark needs the absent replica's scribe, or both of the others. | On paper. It also serves when a replica and the two other zones' scribes are down. But safety then rests on labels, which change, and a replica and another zone's scribe may not both be harmed. |
| Two scribes for each absent replica, chosen in a ring | On paper. It saves a third of the messages, and has the same dependence on labels. |
| **Write to three, and meet two** | **Built.** Any one replica and any one scribe may be harmed, in whichever zones. |
| Send the tip beside the append, to save the second round | On paper. A scribe is then ahead of both followers whenever a leader dies, which looks just like a reverted follower. |
| Let scribes answer before their sync | On paper. A power cut would harm all three, just when `trust` or a rebuild needs them. |

## Who they are

| where they are named | verdict |
| --- | --- |
| In the roster | On paper. Its shape is frozen, and callers read it. Every route would double in size, and each change would be gossiped. |
| In a mark | On paper. An election without the store could not learn of them. |
| **In entries of their own, and beside each snapshot** | **Built.** They are enlisted and dismissed all together, so there is no joint state. |

A scribe draws the id of its *post*, and answers only for posts that it has. So a wiped or old disk refuses by itself, deleting a post is always safe, and there are no tombstones.
A rebooted scribe counts at once. An old copy of its disk is the one scribe that may be harmed, and one tip is all that it has to catch up on.

**A group without a zone records a crew, and then dismisses its scribes.** It commits in one round again, and the second price, that any of four machines can stop it, lasts about a second.
It also dismisses them if a zone is slow. Each mark otherwise waited for their round, and a test's p99 rose from 3 ms to 20.

**There are none without three zones.** The first version took any three other machines. Two tests of promise 9 then failed: with six nodes, one shard's machines are the other's scribes, and its loss with one more machine stopped both.
No rule that commits on scribes can avoid that. With zones the operator has said what fails together, and a zone holds one scribe of a shard.

## When they are asked

A leader waits 4 ms for the last voter. It then asks at once, until that voter answers before the scribes do. The archive is asked 12 ms after two scribes have answered, and so a hiccup of a scribe beside a dead replica records a crew.
That costs no second outage, since an election by all three scribes ignores crews.

A dictation names the last eight tips that were sent, and a scribe takes it if it has any of them. With only one, a lost message put each later dictation out of step. That was seen on paper.

A healthy leader reads the three pages every 3.3 s, or it would not notice that two scribes had died. That is 2 packets a second beside its 80 heartbeats and their answers. No entry costs more.

A leader that lacks two scribes for 0.5 s gives another voter a turn, once in 10 s. The first version did not, and a winner that was cut off from them then kept its follower from serving.

## The model

It has scribes, their enlistment and dismissal, and a voter that drops entries. It held in 20,000 random histories of each of 9 more worlds, with replaced voters, growth, a split's new group and rebuilds. Each of 15 more flaws fails.

- **A winner that lacks a mark's tip drops its uncommitted entries.** That was safe while every election without a voter read the mark. If it dropped a dismissal, it and a reverted voter could be elected by the dismissed scribes. It now keeps that entry.
- **Scribes can end up with rival tips,** unlike the archive. To drop a log for a tip that two scribes hold is unsafe, since one of them may be reverted next. So a winner passes each tip on to its writer, which alone drops its entries: if it lacks its own tip, it is the harmed one.
  For that to be true, a leader dictates only what it has synced itself.

The code then had two faults that the model has not, [1500](../bugs/1500-a-crew-dismisses-scribes-unheard.md) and [1501](../bugs/1501-trust-outruns-the-scribes.md). Both were found by reading.

The model's first two failures were its own. It let a mere follower drop entries, and a harmed voter resume a campaign from before its harm.

## An operator's word

A rebuild needs one scribe, and is refused if the survivor lacks its tip. `trust --lost` and an overruling need none, but wait 0.5 s for them, and give way to any that has more. The fence records all three as a bypass, and the word stops counting once two scribes have caught up.
A salvage drops a minority's last entries if a scribe has a later term, or none is left, since a failover may now leave no mark.

A scribe's node does not leave, drain or get released until its groups have let it go. So it cannot while one of those has no leader.

## What is not covered

- A replica and two scribes that are lost within a few seconds of each other stop a shard. One silent scribe is dismissed after 5 to 8 s, so that a restart changes nothing, and two after 1 to 4 s.
- Five replicas have no scribes.
- If a leader and a scribe are both reverted in the few milliseconds between a crew's record and the dismissal, two rival tips may both seem committed. The shard then waits for an operator. That is by reading.
