# 39. Tests were eased, and failed runs were never explained

**Found by** the review of `c61c1d0`.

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

Each drill was made once, on a release build, on four cores of a shared machine whose load average was 45 to 170. Compilers ran on those cores too, and **we made that worse by letting our own runs overlap.**
So they say something of wrong answers, and little of time. None found a wrong answer.

### `long-night.toml`, with one clock

`pennyrail drill scenarios/long-night.toml --scale 0.1` has its 32 nodes and its clients on one machine, so the checker allows the clocks nothing.

| commit | scale | operations | verdict |
| --- | --- | --- | --- |
| `7d406ab` | 0.1 | 2,612,577, through 8 splits and 11 merges | **Passed, and each account was linearizable.** But the cores bore only 12,000 transfers a second, so from second 205 to 335 the clients ran up to 30 s late. A call counts from when it was due, so a stale read could hide there. The first 200 s, with 4 splits, had a p99 under 350 ms. |
| `6a974db` | 0.05 | 1,305,249, with a median of 4 ms | **Each account was linearizable**, and every other promise held. **The drill failed**, since one shard carried that load, and the splits that it expects never came. |

`two-days.toml --scale 0.02` was stopped after 220 s, with waits of 17 s, and has no verdict.

Neither run of `long-night.toml` has the first run's rate across many shards with prompt answers. So they support the view that its three breaches were the clocks, and do not prove it.

### The seeds of the outside check

These came later, by the commands of [the second round](../verification/independent-check-round-2.md#repeating-them) and [the third](../verification/independent-check-wallet.md#repeating-them). Each had five cores of its own, and its folders in memory.
None lost or doubled money. On `6a974db`, seeds 23, 24 and 51 had all failed on time, on crowded cores.

| seed | commit | attempts | result |
| --- | --- | --- | --- |
| 1 | `b542a5d6` | | **No verdict.** [Bug 58](58-a-power-cut-with-a-copy-older-than-its-replica.md) left two shards waiting for `trust`, and later faults took two of their disks. |
| 31 | `b542a5d6` | | **No verdict.** Bug 58 left one shard waiting, so the books could not be closed. |
| 21 | `b542a5d6` | 442,517 | **Failed.** It found [bug 71](71-future-keys-are-paid-after-a-restart.md), whose two payments explain all that the judge said of balances. [Bug 37](37-other-limits-of-time.md)'s handshakes made 338 calls late. |
| 36 | `b542a5d6` | 200,199 | **Failed**, with 8 reads and 2 hang-ups of up to 4.4 s. That was very likely the recorder, beside 18 nodes on five cores: those processes were then late at every node, and the probes at none. |
| 38 | `b542a5d6` | 654,781 | **Failed** on time. Bug 37's handshakes hurt 141 payments. In two floods that saturated its cores, batches waited over 10 s or got no answer ([bug 43](43-a-flood-outlasts-a-seal.md)), and a node was still slow 13 s after one. |
| 23 | `bca709ea` | 464,061 | **Failed.** Bug 58 stopped three shards until they were trusted. In the flood 283 of 3,571 batches had no answer, mostly after the 10 s that a new connection is given (bug 43). The handshakes hurt no payment. |
| 24 | `bca709ea` | 363,120 | Held. |
| 31 | `1b2a7902` | 800,402 | Held, after the fix of bug 58, on ten cores. |
| 33 | `1b2a7902` | 447,970 | Held. |
| 51 | `1b2a7902` | 528,236 | Held. |

Seeds 33 and 51 had been begun on the build before, and were stopped unjudged after one and four minutes. `1b2a7902` is the only one of these with the fix of bug 58.

On `6a974db` the judge of seed 51 said 22 times that **a minority had committed, which was false**: its list of shards was 20 s old. The recorder now [asks every node](../verification/test-changes.md#three-rules-of-the-outside-judge-are-narrower) just before the fault.

### What was not repeated

| run | why not |
| --- | --- |
| Seed 1 of the outside check, since the fix of bug 58 | There was no time. |
| Seeds 304 and 104, and the blind runs A, B and D | The first needs separate machines, and the last were builds with planted bugs. Seed 104 ran in six network namespaces, and its faults were not written down. |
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

**At full size, with one clock**, `long-night.toml` [has since passed](../verification/checks-of-format-4.md).
