# An attempt to break the counting of time

This tests [counting time](../decisions/counting-time.md). It was made by a model that did not write that code, by reading it and then playing each suspicion in the simulator.

## What broke

| finding | state |
| --- | --- |
| A frozen minority shortened holds. | Fixed: [170](../bugs/170-a-frozen-minority-shortens-holds.md) |
| A shard that was away during a jump closed holds early. | Fixed: [171](../bugs/171-a-shard-misses-a-jump.md) |
| Overdue holds were captured, with right clocks. | Fixed: [172](../bugs/172-an-overdue-hold-is-still-captured.md) |
| One wrong clock stopped payments, or got a future key paid. | Fixed: [173](../bugs/173-one-wrong-clock-decides.md) |
| A step back of all clocks cost a timer up to 5 s. | Fixed: a watch keeps the age that it has reached. |
| A seed dated a payment 26 ms before its call. | The likely cause is fixed: a round trip lacked a short suspension. The seed was not replayed. |
| A node with a wrong clock dated entries up to 85 ms ahead after a restart. | Such a node checks again after 100 ms while its answers are slow. It can still be ahead by a round trip. |
| An overdue hold shows in `available`. | Not changed. After a restart the test finds it gone 100 ms after the first answer. |
| With right clocks, a hold that keeps its timer is late by every outage and handoff. | Open: [174](../bugs/174-a-timer-makes-a-hold-late.md) |

## What held

Three real nodes were taken from `7ef9068b` to this build one at a time, upgraded, and then all killed for 3 s. Of 15 holds that were opened along the way, none closed early.
Eleven closed within 0.1 s, two within 0.7 s, and two that were opened just before a node was killed closed 4.1 and 5.5 s late. 300 seeds of `--faults clocks` passed.

Not tried: steps of the clocks around a restore, holds in folders of formats 1 and 2, and 100,000 holds at a leap.

## The tests that were changed

| test | verdict |
| --- | --- |
| `hold_clocks`: format 2 became 3, and four known bugs became ordinary tests | As strict, or stricter. |
| Five known bugs became `outside_the_fault_model_...` | Their bodies are unchanged. In one, of a hold from before a restart, every clock is right: that is a price of the fault model, and not a fault outside it. |
| `so_has_one_before_the_upgrade` | Weaker: the date in the answer may be early. Only a poll could give it, so it cannot be put back. The lifetime is checked, in both formats. |
| `before_the_upgrade_one_holds_timer_closes_no_other` | As strict on the hold staying open. Its capture must wait for right clocks, since bug 144 looks the same. |
| Three tests of the cost of polls | Stricter in time and questions. The bound of 3 peers for a node with few files is gone, and such a node asks 6. |
| 23 unit tests of the old clock and its polls | Deleted with their code. Two had no successor, and both rules were broken: a minority decides no poll (170), and a node that starts in a tie refuses no fresh key (173, mended only where the log decides). |
| `flapping`, `two-slow-of-three` | Loosened at first, then put back as they were, with a fix and thirty seeds. |
| `drain-beside-a-merge-that-waits`, `overruled-shards-finish-a-sealed-merge` | As strict. The first still demands another shard on the node before the drain, and the second two trusted replicas in all. |
