# A standby in another region

[The guide](../../docs/guides/regions.md) has the commands.

## The problem

A roll needs the archive, which is lost with its region, and a bucket's replica may lag by 15 minutes. A roll also replays for minutes, and the default lease adds 16.5 more. The aim was a ledger of 40 million accounts that serves within 60 s of one command, and never beside the old one.
The fence had bred over 40 bugs, so each choice below went to the design that adds the fewest rules to it. The options were weighed on paper, unless a number is given.

## A lease from either of two places

A lease of 20 s from one place stops payments in any outage of 20 s there.

| option | why not |
| --- | --- |
| Two chains, with a lookout for each | Every change must be made twice, and the chains can disagree on the longest lease, a rebuild or the successor. Two restores can each close one. |
| One chain, with each link copied to the second place | Between the two writes the second place gives leases for an old link. Every wait would have to count from the later write, and a crash leaves that unknown. |
| A majority of three places | A change then needs only two. But it takes a third bucket, and consensus on each link. |
| **One chain, and a bar at the second place before each link** | The old invariant holds word for word: a lease means that the link was the last. So waits, rebuilds, halts and restores needed no change. |

It costs this. A change of the fence needs both places, and so does a rebuild, which writes a link. Revocations are confirmed only at the first. A command that stops between the bar and the link leaves the second place useless, until the standby or an operator writes another link.

A node that starts while the first place is away takes its link and the revocations from the archive. A node that ends the wait of a shortened lease must bar the second place, so it does that in the background: in a look, a hung second place cost every lease.

## A switch-over

| question | choice | what lost |
| --- | --- | --- |
| How is the old cluster stopped, so that it can be undone? | A lease of zero. It is a shortened lease, so the link has no new field, and the wait is the existing one. | A new state of the link. |
| When do the nodes stop? | When their leases run out. | At once: they would then pause for the whole wait, since nothing shows that all have heard. |
| Which cut has everything? | Any whose number is beyond a waybill that was absent after the wait. A leader with no lease cuts in every round, so an idle ledger gives one too. | Comparing the clocks of two regions, which is now only a second condition. Asking the old nodes, which needs a token and a route. A field in the waybill. |
| What if somebody resumes the cluster meanwhile? | The restore closes only the link that was drained. | |

## Which history a cut needs

| option | why not |
| --- | --- |
| List the day's folder | It has 200,000 files at the rush, and a listing may lag. |
| Read the catalogues after replaying a cut | If the primary is lost before those files are copied, the memory is at a cut that cannot be promoted. |
| Name the files in the waybill | Leaders would decode their entries, and a base or a parcel names files too. |
| **Scan entries, parcels and bases before the waybill is copied** | It decodes the log twice. The simulator checks at every cut that the scan has found every file. |

Parcels matter since a merged shard's last entries may never be shipped. Forks lead further back, in chains of any length, so the walk keeps its queue in the copy and stops at any file that is there.
The ancestors' files become the copy's own, since they may be in the lost region. So the way back copies all history again.

## Commands

The operator's commands talk with the standby through its bucket. That needs no port and no token, and whoever may write there could restore anyway. An order must go on changing, so one whose command was killed is not carried out when a place returns hours later.

The standby is the first node's own process, and runs itself again once it has founded its folder. So one command is enough, and the node does not inherit the ledger's memory.

The backup is written before the fence is closed, though closing first would save its seconds: a failed write then leaves the primary as it was.

`promote --yes` refuses a gap of over 10 s between the cut and the primary's log. While one shard is down that gap has no bound, and a script should not accept it unread.

## What was measured

`by_hand_a_promotion_of_a_large_ledger` ran on 10 cores, with TLS and a release build without LTO. It had 40 million accounts on 8 shards, and up to 2,000 payments a second. The primary was one node. The new cluster had six, with three replicas on a real disk. The buckets were simulated, and in memory: the primary's and the fence's 60 ms away, and the standby's with the delays and failures of S3. Each row is one run, in seconds from the command.

| run | funded | backup written | fence closed | every shard serves | the command ends | lost or paused |
| --- | --- | --- | --- | --- | --- | --- |
| promotion, before [bug 1530](../bugs/1530-a-silent-connection-holds-a-promotion.md) was fixed | 2 million | 35.8 | 42.9 | **67.1** | 66.9 | 0.7 s lost |
| promotion | 10 million | 6.0 | 12.1 | 36.6 | 55.4 | 0.9 s lost |
| switch-over | 10 million | 31.8 | 38.7 | 45.1 | 55.2 | 24.3 s paused |

The last two were built just after that fix, and before those of bugs 1780 to 1788. All processes together peaked at about 3.6 GB. Another switch-over failed because the test gave a newer command to an older standby.
The command waits for the new cluster's first whole cut, which came 10 and 19 s after it served. That has not been traced.

Closing the fence takes 6 to 7 s of requests in sequence, and is the largest part of a switch-over's pause besides the loading. Accounts that are all funded make a larger backup, so the 30 s have little to spare. The rush's load has not been tried.

`scenarios/three-regions.toml` passed three times on the same cores, at 3,200 transfers a second. The median commit took 64 ms, and the p99 257 to 282 ms. A region that was cut off held payments for 760, 1,023 and 802 ms, and one that lost power for 448 to 456 ms. Its store was 25 ms away, which is nearer than a fourth region may be.

## The simulation

The fence's simulation has a second storm, with second places, suspensions, switch-overs, and nodes or operators that are cut off from one place. When it was written, seeds 0 to 2,199 of both storms passed, the second with about 1,150 switch-overs and 22,000 leases from second places. They found no bug, so these were planted:

| bug | seeds of 200 that catch it |
| --- | --- |
| No link is barred. | 34 |
| A closing is not barred. | 6 |
| A second place that fails is passed over. | 4 |
| The second place gives a lease for a link that gives none. | 20 |
| A switch-over waits for half of the lease. | over 40 |
| A switch-over closes a link that has changed. | 2 |
| A fence that is given up does not shut its second place. | a script |
| A look waits for a second place that hangs. | a script |

It runs the fence's part of a promotion. The copying, the orders and the signs of life run only on real processes, where an attack found nine bugs, 1780 to 1788. None made two ledgers. Five lost payments of a primary that served on, without the warning.

## Not done

- The Rust library keeps to its first cluster, so its programs are restarted.
- The index of searches is not copied. The promoted cluster builds it again, and searches say what they have not covered meanwhile.
- The standby has no metrics, only `standby status --json`.
- A fresh base stalls the standby for as long as it takes to copy and load, though it holds that shard already.
