# Time is logged in the shard

**The problem.** A hold ended when a node's *kept time* reached its date. Each node kept that privately, inherited it from peers, and
[patched it](counting-time.md) with timers, deadlines and a gossiped sum of jumps. Bugs [652](../bugs/652-a-count-beyond-the-majority-shortens-a-hold.md), 823 and part of 830 were that state being wrong, forgotten or
dropped, and made holds short. 445 and 799 were timers losing time.

**The design.** Compare each stopwatch only with its own earlier reading, which the shard has logged. [Clocks](../../docs/concepts/clocks.md#counting-time) describes it, and
`holds/measure.rs` has the rules. It passed all but one of the tests of holds and clocks at its first run. That one wants a hold to last until the date in its answer, though no clock outside bears that date out.

## What differs from the sketch

An abstract model had run 70,000 histories of an earlier form: one anchor, and a list of *slips* between the date and the count.

| the sketch | what was built | why |
| --- | --- | --- |
| A hold ends at its date plus the slips since its opening. | It ends at a count of a timeline, and names that. | A merge joins two lists of slips, and the index of expiries would need each hold's place in its list. To rewrite all holds at a slip takes about a second for a million, which is itself a pause. |
| The latest slip may shrink as late nodes return. | A timeline keeps its earlier anchor until the outage is proved. New holds meanwhile go to another timeline. | No count is ever taken back, and no hold gains an outage from before its opening. |
| Each anchor takes all readings anew. | A reading stays until it departs from the count by 25 ms. | Each new reading loses a round trip. At a hundred openings a second that would be 5% of a lifetime. |
| An opening drops the nodes that have not answered. | It needs most timekeepers, and the others keep their places. | A check ends at the first majority, so the third node would be dropped and added at each opening. A power cut that takes a few seconds would also leave too few to prove it. |
| While the store is away, its lead is the most that it can be. | The store is one more line on the timeline, and is left as it was. A hold that is opened meanwhile goes to a timeline that proves no reboot until the store has been read. | This is the rule that the model's one short hold lacked: it had estimated the store's clock from clocks that had booted wrong. |
| A date needs two of three witnesses, and the kept time goes. | **Not built.** Dates still go by `time/estimate.rs`. | Format 5 needs that code for this release anyway, so a second way to date would have added states. Bugs 826, 830 and 1000 were mended there one by one. |

So format 6 has no timers, deadlines, watches or laps, and no hold depends on a node's standing. But `time` has lost no state yet, and has gained the stopwatch and the polls.
`holds/format5` and `time/format5.rs` go with the next release. The sum of jumps stays for as long as older backups must open.

## What the fuzzers found

`holds/measure/tests.rs` plays 6,000 histories on 3 to 12 nodes, each with one source of wrong clocks.

- **A timekeeper that was away brought back a pause.** All nodes paused, and the count left that out. One node was away, so its reading still allowed for it. Later it and a fast clock were a majority: up to 6.2 s short. Absent timekeepers now lose what the count leaves out. Taking the median of that was not enough, since a frozen node hid it.
- **A minority of twelve nodes was most of the seven timekeepers.** They were off during a step that the store shared: up to 37 s short. A reading now says how far its clocks have jumped lately, any node's counts against a reboot, and a reboot needs a poll of most nodes. That made a rule on the number of timekeepers needless, which a planted bug showed by surviving.

Seed 1377 of `passing` found a wait. A poll waits half a second for a dead node, and each merge needed a new one, so a hold was 1.1 s late. Holds now end by any answers that have come, and only a new anchor needs the whole poll.

A second fuzzer pays beside one wrong clock, with pauses and a stalled third node. It reproduced [830](../bugs/830-seeds-with-wrong-times.md)'s early dates in 5 of 1,000 runs, where the seeds needed about 2,000 for one.

## On real processes

Three nodes on five busy cores, upgraded in turn from `7e23de0a`, with 53 holds of one second opened each second for a minute. A script polled each account every 10 ms.

| hold | late by |
| --- | --- |
| 3,199 of one second | 11 ms at least, 50 at the median, 96 at most |
| one of 60 s beside them | 28 ms |
| one of 40 s that was open at the upgrade | 109 ms |

The scripts of bugs 799, 823, 825 and 826 saw none of them, in one run each.

## What it costs

- An entry of about 300 bytes when a shard's first hold opens, when a timekeeper departs, and once a minute. A reading in each answer to a check, and a record of it every 10 s. 16 bytes for each hold.
- A machine that boots with its clock where it stopped, and is then set right, makes holds late by an outage of all timekeepers. Nothing tells that from a shared step that only this node has seen. One that boots behind its own log is known to be wrong, and costs nothing.

## Not waiting for the store lost

`bcba830c` opened holds without a look at the fence, which was [bug 928](../bugs/928-each-hold-waits-for-the-store.md), and let one follow within 250 ms. A second reader showed that this promised less than `7e23de0a`.
All machines and the caller are frozen, a hold is opened at the thaw, and the power fails before that look is logged. To the nodes that is a longer power cut, so the hold was short by the freeze.

| choice | price |
| --- | --- |
| Wait for the look, 200 ms at most. **Chosen.** | Latency, among seven nodes or fewer. |
| Do not wait, and count the outage. | That hold is short. |
| Do not wait, and count no outage for a hold until a look has followed it. Not built. | Every power cut under load leaves some holds late by its whole length, with right clocks. The test of a hold from just before a backup forbids that too. Each hold would need a second entry. |

The same reader found that a pause of the seven timekeepers made holds late though other nodes had run on. Any node that has run all that time without a jump now bears the pause out.
A hold that a salvage rebuilds has only its date, which a shared jump may have passed. It now gets its whole lifetime again, and so is late by its age.
