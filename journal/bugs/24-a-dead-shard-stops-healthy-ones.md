# 24. A dead shard stops healthy ones

**Found by** the review of `c61c1d0`.

**How it showed.** While one shard was out and its callers retried, payments within a healthy shard waited for seconds and got 503, from 2,000 calls a second on. Batches were refused too.

**Cause.** Nothing knew that a shard was down, and every budget was shared. A payee check or a refund's look-up held one of a node's open requests for a second. The refusals that followed
throttled all of the caller's calls to that node. A transfer held its connection, and its place among a node's 35,000, for 5 s. And each of a crowd asked the survivors who led, four times a second.

**Fix.** One design, which [flow control](../../docs/internals/flow-control.md#one-shards-outage) describes: a share for each shard at the node, a circuit breaker in every caller (nodes are callers too),
and a queue of their own for the calls that are refused for a dead shard's sake. A node that a crowd asks about a lost shard [is left alone](../../docs/internals/failover.md#callers-ask-a-follower) for 9 s.

**Tests.** `crates/sim/tests/isolation.rs` and `dead_shards.rs` are the first cases. `crates/sim/tests/long_outage.rs` has a shard out for two minutes, with two nodes gone or three, across a merge and a restart
of every node. `crates/pennyrail/tests/processes/isolation.rs` has the library's room and the HTTP server. The checker has a new rule (`crates/check/src/isolation.rs`), which judges that test and
`scenarios/dead-shards.toml`. A drill must ask for the rule, since a flood or a crowded machine would break it too.

**Cost.** No format has changed. Over HTTP, a request may be refused for up to a second after its shard is back. A node holds at most 8,192 requests for one other shard, so a larger burst of
uncached payees or refunds is partly told to try again.

**What broke the first versions.**

- At a merge, the calls that had gathered in a minute were all sent to the new leader, and their refusals then kept the caller's other calls waiting for 6 s. The long outage showed it. The queue now follows the leader.
- Held calls were forgotten if a new route ended their outage and no timer was due. Many seeds showed it.
- A caller that sent a refused batch again at once was now refused at once, and so spun, 40,000 transfers a second. A batch of which nothing has an outcome now gets one 503, with its `Retry-After`.

**What is left.** On four small machines, two of them dead and the others three quarters busy, 10,000 callers still congest the survivors in an outage's first seconds: each must find out that each shard is lost.
They used to do so all through it, by asking again every 3 s. With a rest of 9 s, the first seed's 657 late payments in 10 s became none in 30 s, and the longest took 0.46 s.
The test is `a_node_that_calls_a_shard_lost_is_seldom_asked_again_and_the_shard_is_still_soon_found`, in `crates/routing/tests/calls/main.rs`.

That rest kept a caller that reached no other node of the shard waiting for up to 9 s after its return. The node now answers such a caller's question a second time, when the shard is back.
The test is `a_crowd_that_reaches_only_the_last_node_soon_hears_that_the_shard_is_back`, in which 1,323 of 1,500 payments still waited after 3 s. A congested node puts that off, so there the 9 s remain.

A node also says at once that a shard is lost, before its caller asks a second node. About half of the crowd's questions were then answered with a later route, one shard at a time. So a node that calls a shard lost now sends each caller
the routes of its own shards with its first answer: see `a_crowd_that_asks_about_one_shard_in_an_outage_learns_the_new_leaders_of_others`. Neither answer is a new message, and the last release's library takes both.

`the_other_shards_serve_while_the_dead_ones_are_called_too`, which allows 2 s, had failed under 3 seeds of 11. It now fails under 1 of 35, where one payment took 2.1 s, and under 25 of them none takes a second.
[The last section](#the-former-leader) ends that.

Attempts that failed: resting a witness for all of its shards at once kept a healthy shard's callers from its new leader, for up to 9 s. Asking no outsider in the first round left 17 and 614 late, and asking the former leader at once 3 and 1,193.
Speaking up only under congestion was worse, since the nodes then stayed congested.

**A caller's own backlog slowed its other calls: fixed.** With `--scale 6` (15,600 calls a second, and twelve nodes with their callers on four crowded cores) the scenario broke the new rule: 29,161 healthy calls waited over
a second. A drill's callers never give up, so over a million calls were waiting, and `Calls::unreachable` looked through them all whenever a dial failed. In a second run, on six crowded cores, that was 48% of a caller's
profile, and the healthy p99 reached 4.2 s. It now looks only at the calls whose timers are near, as those of all attempts are. The same drill on those cores then passed, in one run, with a healthy p99 of 0.49 s at worst.
The test is `a_failed_dial_does_not_look_through_the_calls_that_are_held`, in `crates/routing/tests/refusals.rs`, which fails without the fix.

**At the rush's rate.** `scenarios/dead-shard-rush.toml` offers 150,000 transfers and 50,000 reads a second from 10,000 clients, to 4 million accounts, while one shard of four has no node for two minutes. It was run once, on `4f088ba7` and 32 cores,
and kept every promise over 28.3 million operations. No call that needed only the healthy shards took a second. They answered about 100,000 transfers a second, and the backlog was gone about 30 s after the nodes had returned.

**What was tried to break it.** A crowd found one hole. When all of a shard's nodes were up but cut from each other, each said that it was lost, and each was then left alone for 3 s. So callers
waited 2.9 s after the cut had healed. A caller now never spares a majority of the voters, and so the shard's other nodes are asked more often in such an outage.
`a_crowd_soon_finds_a_shard_whose_nodes_had_all_called_it_lost` in `dead_shards.rs` fails without that.

The rest held. A payee's shard was killed, paused, isolated, or kept away after a power cut of every node, for 50 lengths from 0.1 to 5 s, under transfers to uncached accounts. One second after its return a new payee was confirmed
within a second, and every held call ended. A shard whose syncs took up to 3 s went on confirming payees. These runs were in the simulator, where only nodes fail fast: the HTTP server's path was read, not attacked.

## The former leader

We had put the rest down to the crowd's first questions. A count of each survivor's messages by kind showed that this was only half of it. In the worst seed a survivor had *led* two of the dead shards.
It refused their payments as it would in an election, so callers sent them again within 100 ms: 7,400 a second in the sixth second, and rising. Only an inquiry is told that a shard is lost, and the leader's turn for one comes last.
The congestion then made callers suspect its healthy shards, and the other survivor answered 2,600 such inquiries a second.

**Fix**, all in the caller:

1. A retry to a leader that has denied leading carries an inquiry in its frame, so it costs no frame of its own.
2. A pause that comes with an inquiry's answer makes the caller more patient, as a leader's reported queue does.
3. After `NoOwner` from a node that paces it, a call waits longer, unless a later route comes.

| healthy payments over 0.5 s in the first 6 s, and the longest | seed 2 | 3 | 5 | 10 |
| --- | --- | --- | --- | --- |
| before | 406, 1.1 s | 1,023, 1.1 s | 2,853, 2.9 s | 1,686, 1.4 s |
| 1 alone | 19, 0.6 s | 513, 1.0 s | 2,199, 2.4 s | 1,049, 1.1 s |
| 2 alone | 22, 0.7 s | 293, 0.8 s | 1,277, 2.2 s | 468, 1.0 s |
| 3 alone | none | none | 381, 1.3 s | 1, 0.5 s |
| 1 and 3 | none | none | 162, 1.1 s | none |
| all | none | none | 2, 0.6 s | none |

These were the worst four of twelve seeds. With all three parts, the longest wait in 40 other runs was 0.72 s.

The second part then had no bound of its own. That made a caller which was cut from its leader too slow to go round the cut, as `so_do_calls_that_wait_for_a_follower_on_their_way_round_a_cut` showed.
We also wanted a shorter third pause, since a slow seal gives the same refusal. On later code, whose worst seed of twelve was 7:

| patience | longest pause, s | payments over 0.5 s, and the longest |
| --- | --- | --- |
| none | 0.5 | 767, 1.4 s |
| only with the word that a shard is lost | 0.5 | 447, 1.3 s |
| the same | 1 | 43, 0.85 s |
| with any answer, and no bound | 0.5 | 61, 0.82 s |
| with any answer, up to 240 ms | 0.5 | 47, 0.75 s |
| with any answer, up to 360 ms | 1 | 20, 0.74 s |

So the bound costs nothing. We took 240 ms, and for the margin a pause of up to 1 s. The way round a cut was still 0.4 s too slow, so a pause that comes with `StillLeads` counts for nothing.

**Cost.** On a congested node, a call may be up to 1 s late for the end of a long seal or election. After an overload, more callers first inquire at 240 ms. A library of `158f405f` behaves as before.

**Test.** `saturated_survivors_answer_within_a_second_while_a_crowd_calls_the_dead_shards`, which was the expected failure.
