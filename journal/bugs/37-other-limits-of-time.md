# 37. Other limits of time are missed

**Found by** the review of `c61c1d0`.

None of these gives a wrong answer. Each part says whether it is fixed. Somebody else has [tried to break the fixes](#what-was-tried-to-break-it), and mended two.

## An audit was refused behind a backlog of receipts: fixed

**How it showed.** While a shard held over 32,768 unacknowledged receipts, in a flood or after an outage, no audit was answered (promise 5). `d96b85a` made that commoner: it bounds the credits in a shard's log,
so `a_flood_stops_no_audit`, which passed before it, failed with it.

**Cause.** A cut copied every receipt, and sent them all to the auditor. So a shard with many kept no cut.

**Fix.** A cut shares the outbox's pages, which are copied on write. A shard with over 33,333 receipts does not list them. The auditor gathers every shard's cursors for its streams, and that shard adds up
what they have not passed. It is the same sum of the same records, and every test in `crates/ledger/tests/rules/audits.rs` now makes it both ways. A third of the seeds have so small an outbox that they list no receipt.

**Tests.** `a_flood_stops_no_audit` and `the_backlog_of_an_outage_is_audited_as_soon_as_the_shard_is_back`, in `crates/sim/tests/audit_in_a_flood.rs`.

**Cost.** Format 3 has a new request and two answers, and before that format such an audit is refused as it was. It takes one more round trip, and about 0.1 s of the leader's time for 2 million
receipts. A replica's last four cuts keep the receipts of their moments in memory, until later audits or backups replace them. That is 144 MB for a full outbox, and four times as much if no two cuts share any.

**Open: very slow disks.** With writes of up to 800 ms, audits still go unanswered, and they do so at 10 transfers a second too. An audit needs two commits in turn from each shard, and waits a second for each.
A longer wait would name a dead shard later, and the test's caller gives up after 2 s in any case. The first commit cannot go, since it proves that the cut is later than the request.
The test is `known_bug_37_nor_does_one_whose_credits_take_two_seconds`.

**An attempt that failed.** An audit's calls were given 4 s, and not one. The test still failed, since its caller had given up. A caller that waited 5 s got all five audits, where with the present wait it is refused.
But that caller would wait 4 s to hear which shard is dead, and one that waits 2 s would never hear it, though no script shows that. It was not kept. What is left to try is to wait longer only for a leader that is still heard.

## Failover over long round trips: fixed at 100 ms, open beyond

**How it showed.** At round trips of 100 ms, 48 failovers of 100 took over a second (promise 8). Traces showed three causes.

| cause | fix | late, of 100 |
| --- | --- | --- |
| A caller spent two rounds of inquiries in four on passing over the silent leader. | Once another node has said that it hears no leader either, those turns take no time. | 10 |
| Followers campaign 30 ms apart, which is less than a hop. So both granted the other's pre-vote, and split the vote. | In a tie, the one with the higher id ignores the other's grant, once for each term. | 0, but 7 of 1,500 (with the attempt below) |
| A call that reached the winner before its first entry had committed was refused after 100 ms, and came again. | The winner holds it for 200 ms. | none of 1,500, and the longest took 0.89 s |

**Test.** `a_leader_is_replaced_within_a_second_over_round_trips_of_100_ms`, in `crates/sim/tests/wide_area.rs`. It has since become an expected failure, as [bug 1360](1360-a-failover-is-just-late-at-100-ms.md).

**Cost.** During an election a caller asks the followers up to twice as often. A follower that gives way to a rival which cannot win loses a round trip and 30 ms.

**An attempt that failed.** At first the loser of a tie gave up its campaign. With five replicas on a fast network that cost it a turn that it needed, and `no_failover_waits_for_an_election_timeout` failed.
The present rule passes that test's 100,000 failovers.

**Open.** The last messages, two rounds of votes, the first entry and the caller's own call take about seven round trips. So at 150 ms failovers are late.
Only dropping pre-votes would save one. The test is `known_bug_37_a_leader_is_replaced_within_a_second_over_round_trips_of_150_ms`.

**An attempt that failed.** A follower that had given up on its leader asked for votes at once, with no pre-vote. At 150 ms all 100 failovers were still late, and the longest rose from 1.74 s to 2.15.
At 100 ms, where none had been late, 27 were. The rule that breaks a tie works on pre-votes, so that is probably the votes that are then split. It was not kept.

## Failover just after a cut has healed: fixed

**How it showed.** On real processes a leader was killed 0.3 s after its follower's cut of 3.5 s had healed, and a payment waited 1,069 ms. That was one round in twelve.

**Cause.** We found it by reading. A dial that was lost in the cut was waited for until its timeout of 0.9 s, or with TLS until the kernel repeated it after 1 s.

**Fix.** A dial with no answer in 450 ms is begun again. **Test.** `a_link_is_dialled_again_about_half_a_second_after_its_cut_has_healed_at_the_latest`, in `crates/server/src/links.rs`.
The first case had no script, and was not played again. **Cost.** Nodes whose round trip is over 450 ms, at which no shard works, no longer connect.
After a cut of under 2 s a link is still as late as TCP's next retransmission, which is 0.8 s at most.

## New HTTPS connections wait behind a crowd's handshakes: fixed for earlier crowds

**How it showed.** In the outside check's `hostility`, attackers open 990 or 3,000 connections at once, from the honest callers' address. Honest calls at that node took up to 7 s, on `c61c1d0` too.
The late ones all ended at about the same moment, when the crowd was through. They had needed a new connection, and each of its three steps went to the back of one queue.

**Fix.** Addresses take turns at a few places in each pass of the thread, and an address's turn goes to a handshake that has begun, or else to its newest connection that has said hello. There were always eight places, so a flood of batches, whose passes are long, starved new connections. There is now one for each 10 ms of a pass, if that is more.
New credentials have a key on P-256, where the library's default was P-384, which took a handshake from 0.39 ms to 0.30.
The tests are in `crates/server/src/clients/handshakes.rs`. The check is unchanged.

| which step goes first, in one run each of the three attacks, on five busy cores | late calls | the slowest probe |
| --- | --- | --- |
| the oldest, as before | 188 | no answer in 3 s |
| the newest step | 10 | no answer in 3 s: the crowd's hellos kept coming, long after it had connected |
| that of the newest connection | 0 | 0.63 s |

That last order still broke the check twice at load averages of 108 to 154, with 209 and 20 late calls. Handshakes that have begun were then put first, and the extra places made fewer. The whole of `hostility` ran twice on that code.
At a load of 55 it held, and the slowest probe took 0.88 s. At up to 107 no honest call broke a limit, and the slowest probe took 1.4 s, but 118 of the crowd's own connections ran out of their 10 s, which breaks the check too. It has not run on quiet cores.

**Cost.** The first of a crowd now waits for all the rest. **Open:** nothing tells a caller from a crowd that connects from its address at the same moment, or from one with thousands of addresses. The test is `known_bug_37_a_new_connection_*`.
Both ports have this order, on [a thread that serves no known caller](../decisions/handshakes.md).

## Splits ran on in an overload, and healthy nodes were called slow: fixed by `d96b85a`

- [A bound on splits](../decisions/placement.md#a-bound-that-needs-no-measurement) ended the first. We ran `a_cluster_that_is_overloaded_everywhere_stops_splitting` again under seeds 1 to 12. They made 14 to 16 shards,
  where 18 are allowed and four seeds had made more. The test of [bug 44](44-late-recovery-from-an-overload-everywhere.md) checks the bound under a second seed.
- [A probation in proportion](../decisions/slow-nodes.md#a-probation-in-proportion) names a node that stalled for 0.4 s for 4 s, and not 30. The test is `brief_stalls_bring_a_short_probation_which_grows_if_they_soon_recur`.

A host that is crowded enough still starves one node more than the others, and that node is then named. At a load average of 95 on 22 cores, that failed the drill of
`a_leader_that_stalls_or_loses_packets_is_named_and_gives_up_its_lead_within_3_s`, which allows one slow node, in 1 run of 30 on each of `b542a5d6` and `1b2a7902`. Both times the second node was named before the fault. The test is unchanged.

## Large crowds: open

The cases that had been eased or dropped are [tests again](../verification/test-changes.md#the-crowds-are-back-at-their-first-strictness). The steep dusk and the one slow node now pass. Two still miss promise 12's 10 s:

- Four shards under 10,000 clients, with a split and a dead leader, were not normal 15 s after the load fell: `known_bug_37_four_overloaded_shards_*`, in `crates/sim/tests/crowd.rs`.
- In the model of a thin crowd, with half of the nodes slow, one seed of eight needs 10.6 s: `known_bug_37_half_of_the_nodes_*`, in `crates/routing/tests/calls/crowd.rs`.

[Earlier attempts](../decisions/flow-control.md#why-a-crowd-outlasts-a-leader-of-3000-frames-a-second) found that no change to callers helps once a leader needs over 3 s to serve each of them once.
In the first case the callers, who never give up, have 160,000 calls open when the load falls, and the cluster clears about 19,000 of them a second. The busiest shard alone needs over 10 s, so fewer inquiries cannot mend it. Under six seeds it took 17 to 22 s.

We then built three changes to the nodes, and ran that case once with each. None was kept.

| change | normal again after |
| --- | --- |
| none | 18 s |
| no pause is longer than 0.5 s, so that the last callers are not left waiting while leaders are idle | 17 s |
| a frame with four answers counts as full, and brings no pause | 18 s |
| a congested node that leads another shard leaves inquiries unanswered | 21 s |

For the first 7 s the leaders commit 17,000 to 19,000 a second, and 10 s after the load fell they still commit 10,000, of which 3,000 are new. So they are busy with payments that must each be made, and no order of serving them ends that sooner.

In the second we tried four changes to callers, under six seeds. Asking a node that owes an answer only every 4 s, taking a late answer for a sign of lag, and relaying only after the feared lag each left the worst at 10.6 s.
Doubling the time between unanswered rounds made it 11.0. With no early inquiry it was 9.0, but failover after an overload would then take seconds for every caller.

## Saturated machines: open

With nodes a third as fast, stopped 80% of the time and overloaded, a failover took 3.3 s in the simulator.
The test is `known_bug_37_saturated_machines_replace_a_leader_within_a_second`, in `crates/sim/tests/crowd.rs`. Bugs [43](43-a-flood-outlasts-a-seal.md) and [47](47-late-probes-on-a-crowded-host.md) are probably of this kind.

**The cause** is mostly the failure detector. It counts ticks, and a node does not make up the ticks that it missed, so that one which wakes does not suspect everybody. A starved follower therefore waits 3 s for a silence of a quarter of one.

**An attempt that failed.** A follower also gave up once the silence was that long by its clock, if it had itself run for a few ticks of it. We also let a congested candidate read no requests. Failovers were run under three to eight seeds, which hardly differed.
Then all three nodes of an idle shard were paused for 150 ms, under 20 seeds, as when their host stalls.

| | the failover took | needless elections, if all wake together | if the leader wakes 40 ms later |
| --- | --- | --- | --- |
| as it is | 3.28 s | 0 | 0 |
| a candidate reads no requests | 3.18 s | not run | not run |
| by the clock, after 7 ticks | 1.48 s | 0 | 19 |
| by the clock, after 4 ticks | 1.18 s | 18 | 19 |
| the same, and a candidate reads no requests | 1.08 s | not run | not run |

None keeps the promise, and those that come near it depose sound leaders after a short stall. So none was kept.

## What was tried to break it

**The audit gave no wrong sum.** We ran 150 seeds of 5 s, with two currencies and an audit every 25 ms from two callers, among 1,246 handoffs, crashes, pauses, distant nodes and lost or repeated packets.
A shard listed 10 or 50 receipts at most, so that one cut had shards of both kinds, and a fifth of the seeds stayed at format 2. All 29,757 audits that were answered added up, and 243 were refused.
Those seeds took no backup. A backup's cut is made apart from the audit's, and its check lists every receipt.

**But its sum held up the leader: fixed.** In an optimised build on a busy machine, 2 million receipts took 83 to 136 ms in one step, and followers give up on a leader after 110 ms. A leader now looks at 16,384 in a turn
(`crates/node/src/audit/backlog_sums.rs`). `audit_of` adds up one receipt at a time, and counts the steps, also in the new `a_shard_with_two_streams_counts_each_receipt_once`. Taking such a cut took 7 ms, and freeing it 8.

**Giving way could keep a shard without a leader: fixed.** We ran 100 failovers each with three and five replicas, with none or one more dead, and with a link cut one way or both, at round trips of 2 to 250 ms.
With two of five dead and a cut between two others, only the third can win. It gave way each time that a rival asked again, which the rival did for ever.

| the longest of 100 such elections | at 40 ms | at 100 ms | at 100 ms, cut one way |
| --- | --- | --- | --- |
| never giving way, as before the fix | 1 s | 2 s | 2 s |
| giving way at each tie | 4 s | 15 s | none was elected in 20 s |
| giving way once for each term | 2 s | 2 s | 2 s |

The cases without a cut keep their gain. The test is `the_only_replica_that_can_win_is_elected_whatever_ties_it_loses`, in `crates/sim/tests/wide_area.rs`, and it fails without the limit.

The new dial was only read, and nothing was found.

**Handshakes that never end kept every place: fixed.** One that had begun always went first, so peers that sent a byte at a time starved the new connections of their address. It now goes first for three more steps.
`a_new_connection_does_not_wait_for_handshakes_that_never_end` waited for all of 19,000 steps without that. This was not tried on sockets.

**Keys on P-256 broke nothing.** Each release issued a node's certificate under the other's authority. Four nodes were upgraded one by one from each such start, and both releases' commands, Python's `ssl` and Node's `fetch` were served.
