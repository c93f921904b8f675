# Only a log or a mark is evidence

**The problem.** A machine that is restored with its memory keeps its boot and its operator's word, and loses its tombstones. Three rules trusted those, and each let a balance be spent twice:
bugs [2000](../bugs/2000-restored-spares-revive-a-shard.md), [2001](../bugs/2001-a-restored-survivor-rebuilds-again.md) and [2102](../bugs/2102-a-given-up-disk-revives-a-merged-shard.md). None of the rules below is in `crates/model`.

## A replica that is made twice

| design | verdict |
| --- | --- |
| A blank voter endorses nobody | On paper. A sleeping leader needs no election, and a repeated `Create` of a split makes no blank. |
| The node draws each replica's id, or a ticket for it | On paper. It is the only one that needs no case, but changes every survey and roster. |
| The leader ignores an empty voter | On paper. A heartbeat's answer cannot tell "empty" from "not said". |
| **No voter is made blank, and an empty replica that hears of a commit gives up.** A new group tells of no commit until all have an entry | **Built.** It needs no format. |
| **A new group asks its giver whether the split is still unsealed** | **Built** as well, for [bug 2160](../bugs/2160-a-split-happens-twice.md). |

**The first form stopped shards.** One member of a crew, restored to before its own replacement, had been made again and had counted as the one harmed voter. It now vanished, and 9 of the 1,000 seeds of the search of crews waited for `trust`.
So a voter is still made again beside its *forebear*, an earlier voter with the same fellows' disks, since that copy counts against the shard. The forebear is kept until its heir has a log. A replacement that came after the restore first passed for a forebear, which a seed found.

**Left, by reading.** A late invitation can make a learner again, and a sleeping leader can give it a snapshot. It is then an old copy that the fault model does not count. To harm a shard, every other voter of a second sleeper must be made so too.

## An operator's word

| design | verdict |
| --- | --- |
| An entry says that the survivor led alone, and later leaders outbid it | On paper. Snapshots must carry it, and it needs format 7. |
| The survivor closes its mandate with a mark in its own term | On paper. A restart needs a second mechanism, and a restored copy can write the same empty entry. |
| **Its logged vote says so. It steps down, stores a mark of a later term, and is elected like any other** | **Built.** One rule covers a restart, a deposal and success. |

A copy from before that vote has only the order, so the order lapses, and must be repeated once the vote is synced.
`excuse` stays in memory. The excused voter counts as harmed until it is replaced, which leaves entries on the other voter, so a restore of the winner before that is a second harm.

**Left, by reading.** A survivor that is restored twice, first to before its rebuild and then into it. And a command that still runs across a restore, whose word is then false.

## Case 1 of the fault model

A leader compares itself with the archive again when one of its clocks leaps by a second, and requests wait up to 0.4 s for that. If the clocks were restored too, the next look at the fence shows the gap, and nothing waits.
In the simulator three restored machines answer nothing in the first case, and have stopped within 2 s in the second. Without it they serve on (`restored_memory`).
A peer's leap is not used, since one stalled link would make every shard wait. A periodic comparison would cost a listing for each shard. The shipped log, which is some seconds fresher than the levels, is not compared.

## Case 8 of the fault model

It is still open, and [no fix keeps promises 16 and 38](#no-wait-falls-only-on-the-rare-path). With three nodes, the old roster sees the same after a rebuild as after one reboot while the stores are away, so one of the two must wait.

| who waits | why not |
| --- | --- |
| The rebuild, for 1.1 leases, unless the lost voters have answered | **Built** without that exception as `6c2f625e`, and taken back. The story that forks then pays once, but 26 scripts of rebuilds fail, since no shard serves in time. The exception would not help: a destroyed machine never answers, and an empty node at its address does not show that it is gone. So every true rebuild would take 16 minutes, where promise 38 has 10 seconds. |
| A roster with a voter that has rebooted or leapt, until a store answers | On paper. Every reboot in an outage stops a shard, against promise 16. |
| The same, unless most of the cluster's nodes answer, whom a rebuild must tell | On paper. In a cluster of three the old roster is all of them. |

### No wait falls only on the rare path

Take three nodes and a spare, n4, with leases that have just been renewed. At time 0, n2 and n3 lose touch with all else, the stores included.

| history | until second 20 | from then on | what is owed |
| --- | --- | --- | --- |
| A | n2 and n3 are destroyed. The shard is rebuilt from n1. | | Promise 38: n1 and n4 confirm a payment of the whole balance by second 20. |
| B | n2 and n3 run on. n1 is paused. | n1 wakes, and reaches only n2 and n3. | Promise 16: a shard with all its replicas serves, so they confirm a payment of the whole balance. |
| C | n2 and n3 run on. The shard is rebuilt from n1. | n1 is restored with its memory to time 0, and reaches only n2 and n3. | Promise 6: one of the two payments at most. |

Until second 20, n1, n4, the stores and the operator see the same in C as in A, since a destroyed machine is as silent as one that is cut off. So they confirm the first payment in C.
From then on n1, n2 and n3 hold and hear the same in C as in B, their clocks included. So they confirm the second. C harms one machine, which the fault model allows. So the three promises exclude each other, for any design.

A wait can depend only on what those who wait can see. One that ends C's first payment therefore falls on A, which is every true rebuild. One that ends its second falls on B, which is any pause or reboot of over 10 s while the stores are away.
Neither path is C's alone. A shorter lease only moves the limit: it must be under 10 s, and promise 16 then ends after as long. What tells A from C is outside the ledger: that the lost machines are off. So the operator declares it.
