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

## Measured

`scenarios/lost-replicas.toml` has six nodes in three zones 1 ms apart, one shard, and 1,000 payments a second over HTTPS, beside the slow store. All shared ten cores of a busy host, with the disks in memory.
The build with scribes has no LTO. Cells have a median second's p50 and p99, in ms, from one run.

| | crews alone, `eb752d7c` | scribes | target |
| --- | --- | --- | --- |
| all up | 3.7, 6.0 | 3.7, 5.4 | |
| one node down | 4.1, 7.2 | 5.7, 7.9 | twice the first row |
| a follower 20 ms late | 24.8, 27.1 | 5.6, 7.4 | the same |
| the trouble moves every 2 s | 24.8, 27.4 | 5.6, 7.8 | the same |
| a killed leader: the median and worst of 12 longest waits | 94, 171 | 41, 45 | 150 |
| one node and the store away | nothing is paid | 5.8, 7.6 | serves |
| a zone down | 3.9, 8.0 | 3.4, 5.3 | |
| and then the store | 3.6, 6.5 | 3.5, 5.0 | serves |
| the longest wait of the run | 8,392 | 157 | 1,000 |

So a dead node costs more than it did with a crew, for the 10 s until its repair: a second round. A rolling restart was not measured.

An earlier pair of runs had its disks on a device that compilers shared. With scribes, all up was then 4.9 and 12.3, **one node down 12.0 and 27.4, which misses the target,** a late follower 7.5 and 11.2, and the worst failover 78.
The second round has a sync of its own, so a slow disk counts twice.

## The rival: four of six

`715d459e` lets six full replicas commit and elect with any four, which overstates what voters that keep only a log would cost. The next commit removes it.
Six nodes played `production-rush` and `zone-out` at a quarter of their rates, with a million accounts or half of that, on seven cores that they filled. Each cell is one run.

| | crews alone, with LTO | scribes | four of six |
| --- | --- | --- | --- |
| the rush: commit p50, p99, in ms | | 15.0, 61 | 17.9, 67 |
| its CPU in s, and memory in GB | | 138, 1.9 | 153, 3.2 |
| a zone loses power: p50, p99 | 11.4, 113 | 16.0, 93 | 16.3, 78 |
| its missed taps a million, and longest wait | 1, 311 | 32, 376 | 15, 345 |
| its CPU, and requests to the store | 91, 1,156 | 104, 1,189 | 112, 1,145 |
| the same load with no fault: p50, p99, requests | 11.9, 29, 1,218 | 13.4, 36, 1,235 | |

Four of six is a little better in the outage, and takes 8 to 11% more CPU. It still gives up a reverted zone, and no way round that was found: two quorums of four can share just one zone. So it lost.
A zone's loss adds no requests to the store, meets the targets for missed taps and the longest wait, and **misses the p99 of 40 ms** in all three. The load's own lag had a p99 of 30 ms in those runs. Full size was not run.

The first round of these runs had holds in its load, and every p99 was about 115 ms, with any rule. That is [bug 928](../../docs/reference/known-issues.md#clocks-and-the-archive).

## Boots, holding out and head starts stay

The plan was to delete them, and let a rebooted replica simply follow. The model's harmed voter is just such a replica, so within the fault model it agrees.
But the unvouched state also exposes a shard whose disks are *all* old, and keeps a roster that was left behind from electing. The model has neither, format 5 needs all of it, and [bug 78](../bugs/78-a-roll-call-revives-a-roster.md) was such a simplification.
So nothing was deleted, and bugs 1010 and 834, which that would end, are open.

## What is not covered

- A replica and two scribes that are lost within a few seconds of each other stop a shard. One silent scribe is dismissed after 5 to 8 s, so that a restart changes nothing, and two after 1 to 4 s.
- Five replicas have no scribes.
- If a leader and a scribe are both reverted in the few milliseconds between a crew's record and the dismissal, two rival tips may both seem committed. The shard then waits for an operator. That is by reading.

## The rules, and what fails without each

| rule | without it |
| --- | --- |
| They stand in only from the commit of their enlistment until a log has their dismissal. Marks need them until that is committed. | One leader uses them, and its reverted self does without. |
| Within a term, a tip gives way only to a log that holds it. | A reverted leader overwrites a commit. |
| A winner that drops uncommitted entries keeps a dismissal. | The dismissed scribes elect it. |
| A scribe draws the id of its post. | A wiped machine answers as if nothing had been committed. |
