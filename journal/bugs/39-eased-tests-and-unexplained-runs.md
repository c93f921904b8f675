# 39. Tests were eased, and failed runs were never explained

**How it showed.** A reading of the journal and the history at `c61c1d0` found tests that had been loosened after they failed, failed runs that nobody had repeated, and statements that were false.
Nothing in the ledger changed for this bug, so it costs nothing. A second reader has [checked the changes to tests](../verification/test-changes.md#the-other-eased-tests-are-back-at-their-first-strictness), but not the rows that change nothing.

## The eased tests

The crowds and the runaway splits are in [bug 37](37-other-limits-of-time.md#large-crowds-open).

| test | what was eased | now |
| --- | --- | --- |
| `splits_for_load_give_even_leads_and_few_partners` | It did not ask that every node lead. | **An expected failure** asks it: `known_bug_39_splits_for_load_leave_every_node_a_lead`. With 16 shards on 15 nodes, 5 seeds of 10 leave one copyset with two shards, and so one node with no lead. No node leads more than it must. We tried no fix. |
| `many-seeds/strain` | 7 seeds of 20 may end unevenly. | **An expected failure** allows none: `known_bug_39_strained_nodes_share_their_replicas_evenly_under_every_seed`. The old test stays, since it still checks every other line. We tried no fix. |
| `hard-cases/slow-refund` | Its two refunds no longer raced. | **Put back** as `of_two_late_refunds_that_race_through_a_slow_archive_exactly_one_is_paid`, which passes under 20 seeds. The draft named the winner, which nothing promises. |
| the scripts' check of the archive | 120 s, where seeds have 30. | **Put back** to 30 s, unless a script sets `slice_records`. At 30 s for all, four failed, and each had shrunk the archive's steps to 16 records or fewer. There the first form was wrong: such a script sets its own pace, and no promise limits it. |
| the outside check's shaping of shards | 60 s, not 30. | **Put back.** No run with a flood that meets a handoff has been made since. |
| `two-days.toml` | Riders had 100 times the balance. | **Put back.** |
| `a_copy_from_an_earlier_boot_is_set_aside` | A copy from two boots ago is only unvouched. | The first test put back a copy from *one* boot ago, and `a_copy_from_the_previous_boot_is_set_aside` has those steps and that claim. An older copy looks to a witness like a sound disk that has run elsewhere, which must not be set aside. [Its fellows now tell](17-old-folders-that-are-vouched-for.md), and `trust` refuses it. |
| the calm | Work that appears after a merge may end 120 s into it. | The first form was wrong, since a merge that rightly begins in the 29th second cannot end by the 30th. No piece of work has over 30 s from when it is first seen, and what a fault left has 30 s from the calm's start. |
| the outside judge: a 503 for a bad batch in a flood | It was a breach. | The first form was wrong. Load shedding (promise 12) refuses a batch unread. Outside a flood it is still a breach, which [bug 50](50-a-malformed-batch-gets-503.md) was. |
| the outside judge: `node_slow` in a calm | It was a breach. | The first form was wrong. It is excused only for a node that the check itself slowed in the last 35 s, and the guide says that such a node is named. |
| the outside judge: `id_in_future` under a clock that is behind | It was a breach. | **Left.** It is excused only under `clock_behind`, a fault that is stated by hand for separate machines, which we could not run. That is wider than the promise, since one wrong clock may refuse no key. The faults of clocks on one machine get no such excuse. |
| the outside judge: a node that is listed as unconfirmed | It was held to the rule for the others. | The first form was wrong. It looked for a name in a list of addresses, and revocation (promise 19) has always excepted the nodes that the answer names. |
| the outside judge: a 204 for a rejected hold | It was a breach. | The first form was wrong. A 204 says that the hold is not open and never will be, which is true of it. |
| the outside judge: 5 ms of doubt about a fault | There was none. | **Left.** It is given only on separate machines, whose clocks are measured to differ. On one machine there is none. |
| Schemathesis | Some 400s are excused. | The first form was wrong. Each is a documented rule that JSON Schema cannot state, and the hook excuses only a request that breaks one. |
| `scale-out.toml`, `quiet-hours.toml` | A tenth of the clients; a level load 60 s longer. | **Left.** Both measure, and have no fault and no `[expect]`. The recorded figures are of these forms. We have not run the first forms again. |
| `failed-seeds.txt` | No seed replays its failure. | **Left.** A seed replays only on the code that it ran on, so this cannot be put back. We have not checked that each of its causes has a test of its own. |
| the seeds | They stopped catching `witness-ignores-run`, `forwarder-drops-the-cut` and `restore-keeps-foreign-cursors`. | **Left.** Each names a unit test that catches it. We have not tried them against the new families of seeds. |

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
