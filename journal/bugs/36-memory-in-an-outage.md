# Bug 36: memory is not bounded in an outage

**Found by** the review of `c61c1d0`.

## The log that is kept for a dead node

Each replica kept up to 64 MiB of applied entries for a member that lagged. With one node of three dead and 32 shards, a node with `--memory 512MiB` reached 1,006 MiB in two minutes, and was still growing.

All of a node's replicas now share one budget: an eighth of `--memory`, or 72 MiB if that is more. They divide it by the rule that tokens use, so one busy shard can still have its 64 MiB, and an idle replica gives up its part at the next tick.
Nothing is kept for a member that has been silent for 10 s and is already beyond the log's start, since only a snapshot can help it.

The test is `the_log_that_is_kept_for_a_dead_node_is_an_eighth_of_the_memory_however_many_shards_there_are`, in `crates/sim/tests/memory.rs`. Without the fix its node keeps 839,061 bytes, where 131,072 are allowed.

## Credits beyond the archive's budget

A shard refused new transfers at its budget, and took any delivery. So without the archive, a merchant's shard could grow by the budgets of all the shards that paid it.

A delivery now finds no room once the shard holds twice its budget. It is refused as in any overload, its receipts stay in their outbox, and the outbox's own limit then refuses new transfers to that shard.
The bound is twice the budget so that a shard which has just stopped its own transfers still settles what it is owed.

The test is `without_the_archive_credits_wait_at_their_senders_once_a_shard_holds_twice_its_budget`, in the same file. Without the fix a shard with a budget of 400 holds 2,101 records.

## On processes

Three nodes with `--memory 512MiB` and 32 shards were sent 15,000 transfers a second. We read their resident memory, and no limit was enforced on it. Each is one run.

| outage | before | now |
| --- | --- | --- |
| one node dead for two minutes | 898 MiB and growing, then 1,146 as it caught up | 334 MiB, then 397 |
| no archive for 165 s, a budget of 50,000, and every shard paying one merchant | not run | 345 MiB and level, with 100,013 records on the merchant's shard. Everything had settled 30 s after the archive's return |

### Under a limit

The same cluster and load were run with a watcher that read each node's peak resident memory every 20 ms, and killed it above 512 MiB. Each is one run, and each outage lasted four minutes.

| outage | highest peak | outcome |
| --- | --- | --- |
| one node dead | 403 MiB, then 416 as it caught up | All 4.5 million transfers were committed. At the end the peak still rose by about 3 MiB a minute, which is [traced below](#what-still-grew-with-a-node-dead). |
| no archive, a budget of 50,000, one merchant | 163 MiB, then 233 | Refusals slowed the callers to 600 transfers a second. |
| no archive, the default budget, even load | over 512 MiB | **Two nodes were killed** after 200 s. That is [bug 70](70-budgets-add-up.md). |
| the same, with the fix of bug 70 | 234 MiB, then 307 | Most transfers were refused after 45 s. |

The three runs that survived ended with an audit that added up, and nothing in flight.

## What still grew with a node dead

We ran that cluster and load again, with 200,000 accounts, killed a node after 20 s, and read the others' resident memory every 20 s. It rose in steps, at 140, 280 and 560 s, and did not with every node up. A heap profile showed two things that the log's budget did not count.

- Each replica's queue of entries kept its capacity after the entries had gone. As each shard lost the dead node's place in its log, the rest took over its share, doubled their queues, and left those behind in their turn. After 200 s the queues held 58 MiB.
- A leader kept each entry in the buffer that it had been encoded in, which is up to half empty.

A queue now gives back its slots once three quarters are empty, it holds its entries boxed so that a slot is small, and a leader copies an entry to a buffer of its own size.
The test is `a_tail_that_was_long_gives_back_its_slots`, in `crates/node/src/consensus/tail.rs`. The size of a leader's buffer has no test of its own.

| MiB in the fuller of two nodes, in one run each | after 100 s | 200 s | 300 s | 560 s | 860 s | 1,300 s |
| --- | --- | --- | --- | --- | --- | --- |
| every node up | 404 | 404 | 404 | 404 | | |
| one dead, before | 530 | 628 | 660 | 691 | 690 | 690 |
| with queues that shrink, and the copy | 493 | 493 | 498 | 531 | | |
| with boxed entries too, as it is now | 451 | 484 | 485 | 485 | 488 | |

So a dead node cost the others 290 MiB, which took them beyond their `--memory`, and now costs about 80, of which 72 are the budget. The last 3 MiB of that run were not traced.
The only other part of the profile that grows with age is the catalogue of archived files, which was 18 MiB. It grows by the logarithm of their number, whether or not a node is dead.

**Cost.** One more small allocation for each entry on each replica, and one more copy of it on the leader. Neither was timed.

## A node that is down or draining

A node said only "I am full", in the condition of each packet. So it said nothing while it was down, and while it drained its condition was another. Its shards then opened more accounts than its own limit.

Each node now tells its *fellows*, the nodes that vote in some shard with it, how much the shards that they share may hold together: what they hold, and their part of what is left (`crates/node/src/cluster/quotas.rs`).
A fellow has a replica of each of those shards, so it adds them up for itself, and its leaders refuse at that bound. The word stays true while its node is silent, so a dead node with room stops nothing.
It is logged, so it outlasts the fellow's restarts. The same word bounds [unarchived records](70-budgets-add-up.md#followers-and-credits).

The tests are in `crates/sim/tests/memory.rs`: `a_small_node_that_is_down_is_given_no_more_accounts_than_it_can_hold`, which was the expected failure and now has eight shards too, its like for a node that is draining,
and `a_small_nodes_limit_outlasts_restarts_of_the_others_and_rises_with_its_memory`. Without the fix a node with room for 40 accounts holds about 100.
On three real nodes, one with room for 10,000 accounts was killed, and a load of 100,000 was then refused for want of memory. We did not count how many it had opened by then.

**Cost.** Format 3 has a new message and a new record. The message goes to each fellow once a second, and every 200 ms while the room changes. A node that dies full stops new accounts in its shards until it is replaced or has more memory.

**What is left.** Nobody can know that a node will come back with less memory than it had. A logged word may be off by a 64th. Where a silent node's shards have different fellows, two of those can each spend the part of a shard that both share.
Accounts spread evenly, so only holds could do that, and such a cluster has nodes to replace the silent one after 10 s.

The first version caused false refusals, which a tester found on real processes: during drains, 3 to 12 openings got 507 in each of four runs, with no node near its limit. A word about some shards was compared with what
those and one more held. A word now says how many it is about, and a shard that comes adds its size to the room: see `a_shard_that_comes_or_goes_takes_none_of_a_fellows_room`. The tester's case then passed twice.
At first a shard that went lowered the room too, and another tester found that each merge beside a dead node then cost it the giver's accounts. It lowers nothing now, so a leader that gives up a replica while a fellow is down allows that fellow as much too much.
On real processes, after one merge or three beside a dead node with room for 10,922 accounts, the ledger took 10,922 to 10,933. The excess after a leader gives up a replica was not measured.

On real processes, those drains caused no refusal in three more runs.

## What was tried to break it

A second reader looked for snapshots that repeat because a replica's share of the log is small, and found a node behind a link of 500 KB/s that never caught up, where from the log it had.

The fault was in sending snapshots, which this fix makes commoner. Each copy sent its whole window again every half second, so 3 MB of snapshots took 61 MB at 1 MB/s, and at 200 KB/s never arrived.
And a slice that was long on the link made the follower forget its leader, and then drop that slice.

Now all the copies to a node share [one window](../../docs/internals/storage.md#snapshots-and-checkpoints), a slice is sent again only once the link has carried or lost it, and a member takes slices from the leader that it last followed in this term.
The same 3 MB take under 3.7 MB at any rate down to 50 KB/s, with one snapshot for each shard: 4 to 7 s at 500 KB/s, and 47 to 69 at 50. The test is `a_node_behind_a_narrow_link_catches_up_with_one_snapshot_of_each_shard`,
in `crates/sim/tests/catching_up.rs`. No message is new: the sender learns what the link has carried from the answer to an empty slice, which the last release gives too. A copy's first slices are smaller, so it takes a few more round trips and writes.
The first version let a small window hold the copy under the shard's growth, so a member that answered late never caught up under load: see `a_node_that_answers_late_catches_up_under_a_heavy_load`.
A link's window was forgotten only when some route changed, so a copy over a link that had since narrowed began with the wide window of the last. It now goes after 10 s unused: see `a_link_that_has_narrowed_since_its_last_copy_is_not_filled_by_the_next`.

No leak of the window was found. In 121 runs, eight copies over a narrow link met four random crashes, pauses, hung disks, cuts or delays, and every node was level within 5 s of the healing.
On real processes beside `c61c1d0`, a wiped node of either release took four shards with 400,000 accounts from leaders of the other within 3 s. It was not tried on real processes behind a narrow link. A handoff's parcels have no such window.

**What was tried to break it.** On real processes, a dead node with room for 10,922 accounts stopped new ones at about 10,940, also after a fellow's restart, and no longer once it had more memory or was replaced.
The log's slots were checked only by reading.

## What it costs

No format changes. Promise 16 said that credits are never refused, which cannot hold together with bounded memory (promise 12) through an outage of any length. Beyond twice the budget a transfer now commits and does not settle until the archive is back.
A member of a node with many busy shards needs a snapshot after a shorter absence.
