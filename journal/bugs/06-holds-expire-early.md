# 6. Holds expired early

**Found by** the review of `c61c1d0`.

**How it showed.** A hold of two hours was gone in seconds, its money was spent, and its capture got a final `hold_not_open`. There were four triggers:
one machine's clock stepped ahead; a node led just after it had started with a wrong clock; a node started beside one clock that was behind; and, with every clock right,
a leader woke from a pause. Entries were also dated before they were sent.

**The cause.** One estimate, the median of the few clocks that a node had heard in 3 seconds, both dated holds and expired them. It errs both ways, and either error shortens a hold:
behind at the opening, or ahead afterwards. A packet that has waited makes it behind, and a minority of the cluster is often most of one node's peers.

**The fix** is one rule, in `cluster/clock.rs`. A node knows the time only as an interval. It dates by the latest end, and expires by the earliest.

- The interval spans the median, every clock that agrees with it, and the trusted time. Only a majority of *all* nodes sets or steps the trusted time. While any clock
  disagrees, a node asks five more a second.
- `ExpireHolds` closes what is due by its entry's date, so it gets an entry of its own, dated by the earliest end. That needs no new command.
- Readings from before a pause or a step are dropped, and so are those that waited through it.
- The event loop read its clock before it read its sockets, so a pause between the two dated a request before it was sent, and made its peers look ahead. It now reads it again for the turn.

**The checker** took a hold's expiry from the ledger's own answer, and any wrong clock excused it. It now counts the lifetime from when the hold was first asked for, and in the simulator
only a majority of wrong clocks excuses anything. Every seed and script also checks that no outcome is dated before its first call. Without the fix, 400 of the first 539 seeds failed that, and
`the_checker_finds_no_fault_with_those_holds` fails in the checker.

**The tests** are `crates/sim/tests/hold_clocks.rs`, `hold_lifetimes.rs` and `one_wrong_clock.rs`, and the unit tests in `clock.rs`.

**What it cost.** A hold expires up to 3 seconds late after its leader's node starts, and later while the time is in doubt: [history.md](../../docs/concepts/clocks.md#wrong-clocks) has the cases.
A leader that was paused for over a second proposes nothing for 0.1 s. Each round of expiry takes a log entry of its own. One clock that is ahead by under a second dates its peers' entries.

**Attempts to break it.** The first version failed 9 of about 4,000 seeds, in which old packets were repeated to a node that trusted no time yet. So the latest end now keeps the highest time that was ever confirmed.
Of the next 8,000, one stalled nearly every packet to a node that had just started, so such a node now allows for 10 seconds of delay. In two, a wrong time had been logged, and no hold expired for ten minutes
after a restart. In seed 21600 too few nodes were left for any to trust a time again. Now a node that trusts none expires holds by the earlier of its clocks and its log.

**What was tried to break it.** A second reader ran 400 random stories on 3 to 24 nodes, each with 240 holds that were opened from the first moment after a fault: a minority of clocks that stepped, restarted, ran at the wrong rate
or stood still, and restarts of every node. It measured how short and how long each hold was, and whether it expired. That, and stories written by hand, found these holes. Each test is in `hold_clocks.rs`, and failed before its fix.

| hole | fix | test |
| --- | --- | --- |
| One machine that ran most of the nodes was a majority, so its clock could expire a hold. | A majority needs most machines too. | `a_machine_that_runs_most_nodes_cannot_expire_a_hold`, `nor_can_it_shorten_one` |
| Machines that were frozen with both clocks stopped kept a trusted time that was behind, and opened short holds ten seconds later still. | The latest end includes the clock of any peer whose trusted time agrees with it. | `machines_whose_clocks_stood_still_...` |
| A node asked again only when a reading had lapsed, so it kept losing its majority, and a minority's clocks dated holds an hour ahead. | In a dispute it also renews its oldest reading. | `a_minority_that_stays_ahead_...` |
| If no two clocks were within a second, nothing was trusted, and holds expired late by the outage, or never. | A time that most clocks are beyond has passed. | `holds_expire_though_no_two_clocks_agree` |
| A leader whose wall clock was wrong, and whose monotonic clock ran at the wrong rate, kept its wrong trusted time. | It takes its peers' time if most clocks confirm that. | `holds_expire_though_both_clocks_...` |

Of the 400 stories, 17 had short holds before, and 2 after: by 0.3 s, in the first 0.2 s after a freeze. [Bug 54](54-clocks-ahead-lengthen-holds.md) and [bug 55](55-holds-wait-for-most-nodes.md) were the price of the rule.

Eight bugs were planted in `clock.rs`, one for each of its main rules, and one in the checker. The unit tests caught each, and each of the fix's new unit tests failed at least once.

## Polls and timers

That left holds short in two cases: if every node that was up had restarted with its clock behind while most were down, and if a shard had been frozen with its clocks and had heard nobody else since.
Such a shard cannot know the time, but it can measure a span. So the rule is now: **a hold expires by its date only if most of all clocks, asked after the request came, have confirmed that date. Any other hold gets a timer.**

- A poll (`cluster/poll.rs`) has a question that each answer repeats, so neither a packet that waited nor a freeze can fool it.
- A timer is replicated with its hold, and goes through snapshots, handoffs and backups. Leaders log its age (`leader/timers.rs`), and no date closes the hold meanwhile.
- A later poll replaces the timer with a date, but only one within ten seconds of the first. A wrong majority could otherwise lengthen the hold by years, for good.
- The age is the slower of the leader's monotonic clock and its peers' wall clocks, and a leap of the first is not counted.

Two other designs were dropped. To give every hold a timer and confirm it afterwards saves the round trip, but a power cut in between would make it late with every clock right. To keep timers in the leader's memory needs no format, but
loses them in the restart that puts the clocks right.

**It cost** two messages and two commands in format 3, a round trip for each hold, and traffic between all nodes that open holds. Nothing could be deleted from `clock.rs`, since format 2 needs it all.

**The tests** are the two `a_hold_is_whole_though_...` in `hold_clocks.rs` and those beside them, `rules/holds.rs` in the ledger, and the unit tests in `poll.rs`.

**What is left.** In those two cases the *date* is still early: that of entries, and the `expires_at` in the answer. The shard sees just what it would with right clocks, when it must serve and has no other date to give.
The hold outlasts that date, so no capture is lost. Before the upgrade to format 3 the hold itself is short, since the last release could not apply a timer. The tests are the three `known_bug_06_...`.

**Why no fix is possible.** Three nodes of seven hold a shard, and the rest are dead. In one run they are off for two minutes, and return with clocks a minute behind. In another they are off for one, and every clock is right.
A request whose key has the date that those clocks show is the same in both, and so are the logs and the packets. The shard has its majority, so it must answer, and the date that is right in the second run is a minute early in the first.
A freeze of the three with their clocks, beside a run with no freeze, is the same. In format 2 the hold is short too, if the nodes then restart with right clocks. Its log has only the hold's key and its date, so the first run is then
just like one with right clocks, in which the hold was opened a minute sooner and that restart took a minute longer. There it is due, and must expire. To write anything more would make a log that the last release cannot read.
Format 2 now [has polls](54-clocks-ahead-lengthen-holds.md), so there too this takes a shard that hears no majority of all nodes, or a leader of the last release.

**Polls and timers were tried** in 300 random stories on 3 to 9 nodes, with a minority of clocks that stepped, stood still or were wrong from a restart, many with the shard cut off. No hold was short, or closed before its date.
The 29 that were long had all been opened while the shard was cut off from the rest, which is what is left of bugs 54 and 55.

**What was tried to break them.** A second reader played 300 stories on 3 to 9 nodes, most with every spare node dead, through splits, merges, restarts, pauses, hung disks, stalled and repeated packets, and one clock that was wrong
or ran at half to ten times its rate. It timed failovers in 144 settings against format 2, and ran 300 simulated nodes, and 80 real ones with TLS. A rolling upgrade from `c61c1d0` under holds kept every promise that it tried.
Timers came whole through handoffs, and through a backup, which now has a test. These holes were found. Each test is in `hold_clocks.rs`, and failed before its fix.

| hole | fix | test |
| --- | --- | --- |
| A leader whose monotonic clock ran fast closed holds up to 3 s early. The median could be an old reading, which that clock had carried ahead. Format 2 had this too. | That reading bounds the earliest time, as recent ones do. | `a_monotonic_clock_that_runs_fast_...` |
| A leader that trusted no time did so too, since its timers went by the median. | They go by the earliest clock that agrees with it. | `nor_does_it_at_a_leader_that_trusts_no_time` |
| While polls failed, the old leader and the new one each waited for one, so that a failover took up to 1.3 s. | In a doubt that lasts, followers poll beforehand. A hold waits a quarter of a second at most. | `polls_that_fail_make_no_failover_...`, `a_hold_waits_only_briefly_...` |
| A poll opened a link to every node at once. Among 80 real nodes that may keep 70 links, 30 holds a second displaced Raft's: leaders changed 27 times in 15 s, and payments took up to 2 s. | A poll asks 32 at a time, stops once it is decided, and takes a quarter of the links at most. No leader then changed, and payments took up to 72 ms. | `a_poll_asks_a_few_dozen_...`, `a_node_with_few_links_...` |

With enough links, those 30 holds a second added a sixth to the CPU of the 80 nodes, and took 49 ms at the median. After the fixes no hold of the stories was short, or closed before its date.

**Since [holds count time](../decisions/counting-time.md).** Polls are gone. A hold goes without a timer only if its caller's key bears its date out, and the next check of the clocks can still give it one. Early dates under clocks that are all wrong alike are outside the fault model.

**Those early dates** are now refuted by [the store's clock](../decisions/the-stores-clock.md). What is left is bug 178 and [bug 446](446-the-store-shares-an-error.md).
