# The documents, checked against 0.4.0

A review of `0765af22` listed 15 promises that were weaker than at `7e23de0a`, 14 contradictions between pages, and claims that the journal refutes. A model that wrote none of the code then checked each against the code, the tests and the journal, from `9d20bb0e` on. Its verdicts are model-labelled, and come from reading unless a test is named.

## Promises that had become weaker

| | what was weaker | outcome |
| --- | --- | --- |
| W1 | A restore checks only the newest history before it serves. | **Stands, as a price** ([bug 929](../bugs/929-a-restore-looks-for-every-file.md)). `backups check` gives the old check, and a lost file gives no wrong answer. The days that the later check takes are now a known issue. |
| W2 | Promise 25 let holds be late after a pause or an outage of all nodes. | **Restored** to the words of `7e23de0a`. Bugs 2080, 55 and 445 are listed under it. [Bug 55](../bugs/55-holds-wait-for-most-nodes.md) has the pairs of histories in which no design can be on time and never short. A pause of only the processes is now mostly counted. |
| W3 | It also excepted a clock that is set right after its boot. | **Restored** likewise, and listed with bug 55. The twin is a step of every clock and the store's that only this node has watched, in which promise 25 forbids a short hold. [A second reading](what-no-design-can-cover.md#6-every-clock-jumps-while-no-node-watches) upheld that. `7e23de0a` went by most clocks, and the twin has not been run on it. |
| W4 | A caller whose only seed is cut off cannot pay. | **Stands.** That seed may have missed a revocation, and promise 19 forbids it to take the token ([bug 18](../bugs/18-revoked-token-works.md)). It is a condition of the promises. |
| W5 | Orders and new tokens wait whenever a payment would. | **Stands.** With less, one restored machine undoes an order ([bug 901](../bugs/901-a-reverted-machine-undoes-an-order.md)). |
| W6 | No revocation is confirmed without the fence. | **Stands.** A restore could otherwise revive the token ([bug 763](../bugs/763-a-copy-of-the-old-fence-ends-the-wait.md)). |
| W7 | A condition let one clock end the lease while the fence is away. | **The condition is deleted,** and bugs 342 and 460 are listed under promise 16. [Bug 342](../bugs/342-one-clock-ends-every-lease.md) has the argument that no design keeps both that and promise 23, and three fixes that each paid twice. |
| W8 | A condition let transfers wait for a look after a pause or a restart of all nodes. | **The condition is deleted,** and bug 822 is listed under promises 8 and 16. [Bug 1104](../bugs/1104-one-leap-dated-entries-late.md) has the argument that any shorter wait breaks promise 30. |
| W9 | A replacement always waits out the lease. | **Stands, as a price** of promise 23 ([bug 400](../bugs/400-a-false-declaration.md)). |
| W10 | Two outages in turn stop a sound majority. | **Stands, by design.** [Four rules](../decisions/sound-majorities.md#two-outages-in-turn) were weighed, and each is unsafe or costs more. Bugs 1330 and 1733 are listed, and the guide has an example. |
| W11 | One replica and two scribes stop a shard. | **Stands, by design** ([scribes](../decisions/scribes.md)). The condition has an example. |
| W12 | Outcomes keep 8 digits of a token's id. | **Stands.** The id is no secret. |
| W13 | Usual expiry went from 60 to 100 ms. | **Stands.** No promise names it, and it was not measured again. |
| W14 | "No page is empty while entries remain" was dropped. | **Restored,** in promise 14. `Search::hurry` never ends a page at its first file, and the outside check demands it. Only a statement between two times may have an empty page. |
| W15 | The limit of ten minutes after a restart behind the log was dropped. | **Restored,** in the known issues. The kept time still follows a step back after `STEP_TIMEOUT`, which `a_capture_waits_ten_minutes_at_most_*` shows. In that story a capture still waited after 580 s, and was paid after 601. |

The cases that were moved to the fault model are unchanged there, except that case 1 is smaller: machines that go back with their memory are now caught. Cases 5, 6 and 8 have rows in the known issues too.

## What 0.4.0 has reworded

Each change to the promises and the fault model since `0765af22` was compared with the old words.

| where | change | verdict |
| --- | --- | --- |
| conditions, 18, 28, 36, 38, 40 | "From format 6 on" is gone. | The same, since no node serves in an earlier format. |
| 10 | All three scribes stand in for a replica that stays away. | Stronger |
| 14, 25, and the condition of the fence | W2, W3, W7, W8 and W14 | Stronger |
| 19 | Its last sentence is plainer. | The same |
| 22 | A lost key waits for `resume` before it is judged afresh. | Safer, but a new wait. It is an upgrade step, and `--judge-afresh` gives the old behaviour. |
| 29 | Each replica must also reach the others and the scribes. | Stronger |
| case 1 | Machines that go back with their memory are refused too. | Less is excused |
| case 6 | Only a pause of whole machines makes holds late by its length. | Less is excused |
| the scribes, two outages, cases 5, 6 and 8 | They name their nodes. | The same |

## Contradictions

| | between | outcome |
| --- | --- | --- |
| 1 | The README's one wrong answer, and bugs 1850 and K1 | Bug 1850 is fixed. A salvage now uses the shipped log, and K1's row says what it may still lose. |
| 2 | Promise 30, and frozen clocks in case 5 | The promise stands. Case 5 is a known issue, under promises 23, 25 and 30. |
| 3 | The feed's "nothing uncommitted", and a salvage | That takes harm beyond the fault model, as bug 636's row says. |
| 4 | Promise 22, and a 503 with no finding | Bug 909 is listed under it. |
| 5 | Promise 29, and a damaged newest mark | Bug 908 is listed under it. |
| 6 | Promise 35's "any order", and the guide's order and loans | The guide says that order changes no amount. Requests that wait in a circle are listed under the promise. |
| 7 | A complete search, and bug 1956 | That bug is fixed. An older index needs the changelog's step. |
| 8 | "Do nothing else" after a power cut | The guide says so only if every disk returns. |
| 9 | Promise 8's 450 ms, and regions | Bug 1360 is fixed. Bug 37 is listed under the promise, and the guide links to it. |
| 10 | Pausing a promoted cluster, and callers that follow by themselves | Lost keys are now held back. The guide says that new payments may spend their money until `pause`. |
| 11 | "No clock decides who owns an account", and the lease | The README says "which shard". |
| 12 | Open bugs without their promise | Every row has one, or a dash. |
| 13 | The packages' missing figures, and "neither" of three | Mended. |
| 14 | `id_in_future`, and the exception of 15 minutes | The exception is back. `MAX_OUTAGE` still has it. |

## Claims that the journal refuted

| claim | outcome |
| --- | --- |
| Performance has only present figures, and its faults are single runs that held. No page had the rise of the p99. | That page names each figure's build and its failed runs. The README no longer repeats a figure. |
| The known issues have every open bug. | Bug 1801's rest and the late seed 70000299 (bug 2440) are fixed. Bug 1821's rest and the hour's drill are listed. |
| A restored ledger checks its history while it serves. | It does, and the days that this takes are listed. |
| Reinstated requests work in any order. | See contradiction 6. A loan that ends a circle has still not been tried. |
| Promises 7 and 8 hold beside a real store. | They stand, and bug 505 is listed under them. |

The review's list of what was untested is about checks, and this reading ran none of those.

## The rest of the manual

Every flag and default of `--help`, every path and code of `/openapi.json`, every metric and every name in backticks was compared with the code, as was each constant that has changed since `0765af22`. The other limits were compared with a list of the constants, and not each traced to its use.

These were false or missing: the nodes' state `off`, the default of `up --nodes`, `PENNYRAIL_COPY`, the size of packs on small nodes, the format in the sample of status, the changelog's list of empty parameters that get 400, and its step for `--despite-credentials`.

The manual had 51,954 words. Rules that only a reader of the code needs moved to [the finer points](../decisions/finer-points.md), and what differs in old data moved to [the changelog](../../CHANGELOG.md#data-of-earlier-formats).
