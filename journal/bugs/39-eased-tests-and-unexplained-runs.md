# 39. Tests were eased, and failed runs were never explained

**How it showed.** A reading of the journal and the history at `c61c1d0` found tests that had been loosened after they failed, failed runs that nobody had repeated, and statements that were false.
Nothing in the ledger changed for this bug, so it costs nothing. A second reader has [checked the changes to tests](../verification/test-changes.md#the-other-eased-tests-are-back-at-their-first-strictness), but not the rows that change nothing.

## The eased tests

The crowds and the runaway splits are in [bug 37](37-other-limits-of-time.md#large-crowds-open).

| test | what was eased | now |
| --- | --- | --- |
| `splits_for_load_give_even_leads_and_few_partners` | It did not ask that every node lead. | **An expected failure** asks it: `known_bug_39_splits_for_load_leave_every_node_a_lead`. With 16 shards on 15 nodes, 6 seeds of 12 leave one copyset with two shards, and so one node with no lead. Passing over a home that leads already, for an emptier copyset with a node that does not, left 2 seeds of 40. But `operators_splits_give_even_leads_and_few_partners` then failed, so it was not kept. Always going home left 3 of 12. No node leads more than it must. |
| `many-seeds/strain` | 7 seeds of 20 may end unevenly. | **An expected failure** allows none: `known_bug_39_strained_nodes_share_their_replicas_evenly_under_every_seed`. The old test stays, since it still checks every other line. The last move is not made because its node is no longer strained. Calling a node strained at a heat of 0.7, and not 0.8, still left seed 12 uneven, and was not kept. |
| `hard-cases/slow-refund` | Its two refunds no longer raced. | **Put back** as `of_two_late_refunds_that_race_through_a_slow_archive_exactly_one_is_paid`, which passes under 20 seeds. The draft named the winner, which nothing promises. |
| the scripts' check of the archive | 120 s, where seeds have 30. | **Put back** to 30 s, unless a script sets `slice_records`. At 30 s for all, four failed, and each had shrunk the archive's steps to 16 records or fewer. There the first form was wrong: such a script sets its own pace, and no promise limits it. |
| the outside check's shaping of shards | 60 s, not 30. | **Put back.** No run with a flood that meets a handoff has been made since. |
| `two-days.toml` | Riders had 100 times the balance. | **Put back.** It has not been played to its end since: the one try is below. |
| `a_copy_from_an_earlier_boot_is_set_aside` | A copy from two boots ago is only unvouched. | The first test put back a copy from *one* boot ago, and `a_copy_from_the_previous_boot_is_set_aside` has those steps and that claim. An older copy looks to a witness like a sound disk that has run elsewhere, which must not be set aside. [Its fellows now tell](17-old-folders-that-are-vouched-for.md), and `trust` refuses it. |
| the calm | Work that appears after a merge may end 120 s into it. | The first form was wrong, since a merge that rightly begins in the 29th second cannot end by the 30th. No piece of work has over 30 s from when it is first seen, and what a fault left has 30 s from the calm's start. |
| the outside judge: a 503 for a bad batch in a flood | It was a breach. | The first form was wrong. Load shedding (promise 12) refuses a batch unread. Outside a flood it is still a breach, which [bug 50](50-a-malformed-batch-gets-503.md) was. |
| the outside judge: `node_slow` in a calm | It was a breach. | The first form was wrong. It is excused only for a node that the check itself slowed in the last 35 s, and the guide says that such a node is named. |
| the outside judge: `id_in_future` under a clock that is behind | It was a breach. | **Put back.** [The excuse is gone](../verification/test-changes.md#three-rules-of-the-outside-judge-are-narrower). |
| the outside judge: a node that is listed as unconfirmed | It was held to the rule for the others. | The first form was wrong. It looked for a name in a list of addresses, and revocation (promise 19) has always excepted the nodes that the answer names. |
| the outside judge: a 204 for a rejected hold | It was a breach. | The first form was wrong. A 204 says that the hold is not open and never will be, which is true of it. |
| the outside judge: 5 ms of doubt about a fault | There was none. | **Left.** It is given only on separate machines, whose clocks are measured to differ. On one machine there is none. |
| Schemathesis | Some 400s are excused. | The first form was wrong. Each is a documented rule that JSON Schema cannot state, and the hook excuses only a request that breaks one. |
| `scale-out.toml`, `quiet-hours.toml` | A tenth of the clients; a level load 60 s longer. | **Left.** Both measure, and have no fault and no `[expect]`. The recorded figures are of these forms. We have not run the first forms again. |
| `failed-seeds.txt` | No seed replays its failure. | **Left.** A seed replays only on the code that it ran on, so this cannot be put back. We have not checked that each of its causes has a test of its own. |
| the seeds | They stopped catching `witness-ignores-run`, `forwarder-drops-the-cut` and `restore-keeps-foreign-cursors`. | **Left.** Each names a unit test that catches it. We have not tried them against the new families of seeds. |

## The runs that were repeated

Each was made once, on a release build, on four cores of a shared machine whose load average was 45 to 170. Compilers ran on those cores too, and **we made that worse by letting our own runs overlap.**
So they say something of wrong answers, and little of time. **None found a wrong answer, and all three seeds failed on time.** They are owed a run on a quiet machine.

### `long-night.toml`, with one clock

`pennyrail drill scenarios/long-night.toml --scale 0.1` has its 32 nodes and its clients on one machine, so the checker allows the clocks nothing.

| commit | scale | operations | verdict |
| --- | --- | --- | --- |
| `7d406ab` | 0.1 | 2,612,577, through 8 splits and 11 merges | **Passed, and each account was linearizable.** But the cores bore only 12,000 transfers a second, so from second 205 to 335 the clients ran up to 30 s late. A call counts from when it was due, so a stale read could hide there. The first 200 s, with 4 splits, had a p99 under 350 ms. |
| `6a974db` | 0.05 | 1,305,249, with a median of 4 ms | **Each account was linearizable**, and every other promise held. **The drill failed**, since one shard carried that load, and the splits that it expects never came. |

Neither has the first run's rate across many shards with prompt answers. So they support the view that its three breaches were the clocks, and do not prove it.

### The seeds of the outside check

They ran on `6a974db`, by the commands of [the second round](../verification/independent-check-round-2.md#repeating-them) and [the third](../verification/independent-check-wallet.md#repeating-them).

**Seed 23 failed**, with every answer right in 353,249 attempts. It had 27 stalls of up to 5.5 s, over 12,000 calls that were late or unanswered, 10 unanswered audits, 4 late hang-ups, 2 nodes that confirmed a token late, and a calm that was never whole.
Calls failed for about 15 s after the flood, so **its failure E recurred**. Most of the rest began with the 3,000 connections, and lasted a minute after it began. Of the nodes' 1,712 reports of slowness, 1,611 name a wait for a core,
and in those traces their threads ran for 7 s and waited for 146. A run of `long-night.toml` shared the cores from after the flood. These are the known issues of [bug 37](37-other-limits-of-time.md): starved machines, recovery from an overload, and handshakes from one address. We mended nothing.

**Seed 51 failed**, with every answer right in 500,105 attempts. **Its first failure did not recur**: no malformed batch, of 360, got a wrong status. For its first four minutes it shared its cores with two drills.
All of its 120 stalls fell in that time, as did all but 14 of its 15,072 late calls, and its late audits, credits and keys. Five calms were never whole or had no handoff. In the worst 46 s, 98% of all probes went unanswered, and two ranges answered none. Threads ran for 11 s and waited for 223.
A probe that times out connects again with TLS, which probably kept that going. Once those drills had ended it met over 20 more faults with no stall.

Its judge also said 22 times that **a minority had committed, which was false.** The recorder's last list of shards was 20 s old, since its requests were timing out, and had `00*` on the two paused nodes.
The logs show that `00*` had split 17 s before, and that `001*`, which took all 22, was on `n1`, `n4` and `n5`. Only `n5` of those was paused. The recorder now [asks every node](../verification/test-changes.md#three-rules-of-the-outside-judge-are-narrower) just before the fault.

**Seed 24 failed**, with every answer right in 346,973 attempts. No other run of ours shared its cores. **Its first failure did not recur**: no range stalled beyond its limit, every audit was answered, and the three drains survived their wipes.
But 271 calls were late or unanswered, for up to 4.2 s. All began in one span of 5 s, soon after a node was wiped, and at all five nodes. Of 781 reports of slowness in the run, 702 name a wait for a core. That is the likely cause, and is not proved.

`two-days.toml --scale 0.02` was one of those two drills. We stopped it after 220 s, with waits of 17 s, to give the seed its cores. It has no verdict.

### What was not repeated

| run | why not |
| --- | --- |
| Seeds 1, 21, 31, 33, 36 and 38 of the outside check, and seed 1 of the replayed attacks | There was no time. [The journal](../verification/independent-check-wallet.md#the-open-findings) has later runs of the last four, and [of seed 1](../verification/independent-check-of-the-list.md) with other options. |
| Seeds 304 and 104, and the blind runs A, B and D | The first needs separate machines, and the last were builds with planted bugs. There was no time for 104. |
| `million-a-second.toml`, `real-machines.toml`, `small-machines.toml`, the starved `long-night.toml`, and 12 machines of one core | They need many machines. **No later build has had a power cut on separate machines.** |
| The starved day with `--tls`, `starved-night.toml`, `thin-crowd.toml`, `two-days.toml` with a capacity, the long runs, and `pennyrail up` on 120 nodes | They need far more than four cores. |
| A split during a bulk load; one link that is full for 20 s | There was no time. |
| Seeds 513686 and 6377769 of the simulator | They no longer take the course that failed. |
| A long search of seeds | It belongs on the final code. |

## The false statements

Each was read against the code again.

| statement | now |
| --- | --- |
| A revocation is in force on every node that its answer does not name; a node that may have missed one creates no token. | [Bug 18](18-revoked-token-works.md) mended the code, and that comment is gone. What is left is among the README's known issues. |
| A hold does not expire early; a minority of wrong clocks changes nothing; no fault causes a wrong answer. | [Bug 6](06-holds-expire-early.md) mended the code. `history.md` and `deploy.md` now point to the case that is left, and the fault model says which outcome clocks decide. |
| The other shards keep serving. | Mended by bugs [24](24-a-dead-shard-stops-healthy-ones.md) and [25](25-a-surviving-leader-confirms-no-payee.md), but for their known issues. |
| A shard serves within 5 s of a power cut; a silent node is replaced after 10 s; a delayed duplicate cannot thaw. | Mended by bugs [33](33-power-cut-with-clocks-behind.md), [31](31-repairs-that-never-end.md) and [16](16-freeze-answered-409.md). The first has known issues. |
| "Known limits" is the list of limits. | The five that it lacked are bugs 13, 16, 34 and 50, and a late close that [bug 19](19-revocation-misreports.md) could not reproduce. It now points to the known issues too. |
| `starved-night.toml` has not been repeated, and has never passed. | The first was gone. The second is mended. |
| At 2 million receipts a shard refuses transfers to all others; an election starts after 300 ms. | Both had been mended. |
| The journal on `nodes/strain`, `id_too_old` and 10,000 inputs a target. | Mended, as was the checker's blind spot for holds, which is narrower now. |
