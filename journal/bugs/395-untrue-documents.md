# 395. Documents are untrue, or disagree

**Found by** independent testing, a review, and the listing of promises, on `158f405f`.

**Cause.** Pages were not revisited when a later feature added an exception.

In these the code is right, and the page was mended.

| it said | in truth |
| --- | --- |
| At the memory limit all payments go on. | A payer's first under a cap's name takes memory. Paying it without remembering it would break the cap. |
| `min_nodes` keeps shards spread. | It stops moves, and `merge_below` 0 stops merges. |
| A node that leaves depends only on its own shards. | After a power cut it cannot tell which those are. |
| The feed's Python example reads `page.events`. | A page is a dict. |
| A token without `read` looks up only what it could have made. | Also a hold of its payers whose key it has, as a repeated release does. So it was in `158f405f`. |
| A supply cannot be raised. | A salvage can raise the new ledger's. |
| Clocks decide only dates, expiry and leases. | They also make keys wait. |
| A key is at most 10 s ahead. | 15 minutes after a restart with clocks that are behind. |
| One core has `--capacity` 1700, or 2000. | 2000 is what one run used, and 1700 is the advice. |
| `init` has no `--nodes`. | It has. |
| Every error is a problem. | A bare 400 or 431 is not. |
| Every command takes `--node`. | Five call no node. |
| HTTP callers need no change for rules. | An older package calls a new code unknown. |
| A refund needs "the payee's shard". | That is the refund's payee, who is the original payer. |

The pages on a node that has left, a drill's token, a late capture and a salvage with no backup agreed already, through other fixes.
The review's other statements were bugs in the code: 263, 300, 304, 305, 306, 309, 331, 334 and 335.

Three disagreements are promises that the code does not keep, so no page was changed. A merge can exceed the budget ([493](493-a-merge-ends-with-two-budgets.md)).
A leader whose clocks stood still can misdate an entry ([178](178-a-slow-answer-upholds-an-old-date.md)). And limits of time are missed as the known issues say (24, 28, 34, 37, 352).

The four scripts hold the old sentences, and not the pages, so they still fail. Their controls do what the pages now say.

**Tests.** `the_reference_has_every_flag_of_the_commands_that_run_nodes`.
`every_example_in_the_manual_works` runs the guides' commands as they are written, on loopback, with a stand-in for systemd, and fails on an example that nothing runs. It found no wrong example.
It leaves out two that need the last release or a large machine, and the drills' two, whose commands other tests run. Of the list in `cli.md` it checks only that each command parses. Nothing runs the Kubernetes recipe, or the unit's hardening.
