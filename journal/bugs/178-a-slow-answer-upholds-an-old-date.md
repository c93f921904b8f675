# 178. A slow answer upheld a date from before a freeze

The last section has how it ended.

**Fixed, by [waiting](#waiting-replaces-the-guesses).** Entries were dated early by the length of a short freeze. No balance was wrong.

**How it showed.** Seed 2182 of `--faults clocks` dated a payment 230 ms before its call, where the simulator allows 225. Only the leader's clock was wrong, so the run is within the fault model. Later changes of timing took that seed elsewhere.

**Cause.** The leader was suspended for 267 ms, and its wall clock was stepped meanwhile, so its last date had lost that span. It checked the clocks. In milliseconds of the run:

| source | the time |
| --- | --- |
| its wall clock | 9,463 |
| its last date, run on | 14,825 |
| an answer over a stalled link | 14,823 to 15,093 |
| a quick answer | 15,065 to 15,093 |

With one wrong clock of three, the majority's bounds are as wide as the slower answer. A node keeps its last date, or its wall clock, if that fits those bounds. The quick answer refuted the date, and was ignored.

**Fix.** No message changes.

- A node's own time must also be no more than 50 ms behind any answer that matches the majority's bounds. Otherwise it dates by their late end. This alone mends the seed, whose trace is the same up to that check.
- An answer that is newly over 250 ms ahead makes entries wait for the rest of the check. Any other packet did so already. Without this, a leader that was frozen with both clocks dated entries while it waited for the slow answer.

**Price.** Beside one clock that is a little ahead and one slow answer, a leader whose own clock is right dates ahead until its next check, by that round trip at most. It cannot tell this from a freeze.

**Tests.** The first two in `crates/sim/tests/suite/hold_clocks/slow_answers.rs` failed without the first rule, and the second also without the other.
With the rules below they pass when either is taken out, so neither has a test of its own in that file.

## When all peers are slow

Two runs still failed, for different causes. Counting at most 50 ms of a round trip in what is known of a peer was tried, and changed neither.

| run | cause, from a print of the leader's clock at each turn | rule |
| --- | --- | --- |
| Seed 299 of `--faults clocks`, 333 ms early | A late check ended on its first answer, which took 690 ms. The leader's wall clock was 372 ms behind, and fitted it. The next check waited for a silent peer, and entries did not. | An answer that took over 200 ms makes the check begin again, once. |
| Both clocks frozen for 300 ms, and both peers stalled | The slow answers were a wrong guess: no check was open. The payment overtook the stalled packets. The uptime showed the freeze, but was read only if another clock had moved. | A suspension that the uptime shows makes entries wait for a check. |

The third and fourth tests in `slow_answers.rs` each failed without its rule. Seeds 0 to 499 of `--faults clocks` pass.

Two options were rejected without a run. Refusing every slow answer would stop a cluster whose links are always slow. Dating by the late end would put a right leader ahead by the length of any stall.

**Price.** A node with a peer over 200 ms away may ask twice for each check. Entries that wait for such a check wait for the second too.

## Waiting replaces the guesses

Those rules still chose between the node's own clock and the late end of an answer, and each choice was wrong somewhere.

| run | what happened |
| --- | --- |
| Peers 150 ms away, and a suspension of 140 ms | The second check took any answer, and entries were dated 140 ms early. |
| [`clone_beside_its_original`](../verification/independent-check-zones.md), with every clock right | Entries were 85 to 95 ms ahead after a restart. The server's monotonic clock starts from zero again once the folder is open, so a slow start looks like a step. After a step a node went by the late end, and one of its passes took 89 ms. That is read from the code. In the simulator, such a seeming step put dates ahead by the question's whole delay. |

No choice can be right. A clock that is behind by *d*, with answers that take *d*, sees just what a right clock does whose questions take *d*. But a node need not choose.
If a command waits for *d* and is then dated by the node's own clock, its date is between its call and its answer in both runs.

**The rule.** A node dates by its wall clock if that fits the answers, and otherwise within 50 ms of their early end. Commands wait for as long as the late end is over 50 ms beyond the date.
That deletes the first rule above, the rule that the last date must fit too, and their price.

- A clock that quick answers have borne out is allowed 200 ms. Otherwise every distant or busy peer would delay payments, and cause more checks.
- Waiting cannot mend a clock that is ahead. So a date is at most a second beyond the majority's early end, and an answer that took over a second never counts.
- The server reads its clocks again if a millisecond passed while it read them, since that too looked like a step.

**Price.** A leader that has had no quick answer since it started, or whose clock is wrong, delays transfers by a question's delay beyond 50 ms, or twice that under load.

**A short hold, found on the way.** Among peers 150 ms away, part of a step of all clocks by 340 ms passed for time, since the delay seemed to explain why every count was behind.
A count that is behind the wall clock in its own answer is now allowed no delay. The test is `answers_that_are_always_slow_do_not_pass_a_step_off_as_time`.

**What no check can show.** A machine that is frozen with its uptime too, and then hears only packets that were delayed as long, sees a run without a freeze.
It dates early by the freeze until its next check ends, and checks are 3 s apart at most. Only a question before every entry could tell, at a round trip for each payment.

**The tests** are the last three in `slow_answers.rs`. While every clock is right, the seeds allow a date 2 ms after its answer, where they allowed 4 s. Without the fix, 4 of 200 seeds of `--faults clocks` fail that.

## Fast clocks, and the store

A leader dates nothing once its two clocks have parted by 200 ms since its last check, or its date is a second beyond every packet. A check puts a date 750 ms ahead of another clock at most, and waits out the rest.
The seeds now allow 1 s beside a fast clock, for 4. With only the second rule, 4 of 1,000 seeds of `clocks` failed that, and with all three none did.

[The store's clock](../decisions/the-stores-clock.md) ends the early dates of a frozen shard at its next check, and those of a frozen cluster at its next look at the fence. **The time until then is open**: `known_bug_178_*`.

## A key is a clock too

[A key that is over a second ahead](../decisions/gaps-and-uptime.md#a-key-is-a-clock-too) now waits for a check and a look. So the first fresh key ends the early dates, and frozen clocks call no right key early. `a_key_that_is_ahead_of_frozen_clocks_*` shows that, and was written with the fix. What is left is a key from before the waking, which is dated between its own date and its answer.

**A check and a look before every payment** were built in `63c3fd68`, and taken out. They do mend `known_bug_178_*`. But 13 other tests of the simulator's 614 failed, beside a store that answers as fast as a disk. Some of those only took another course.

| measure | with it |
| --- | --- |
| a lone call after a rush | 110 ms |
| a payment with followers 45 ms away | 90 ms more |
| a busy cluster's p99 | over its limit of 14 ms |
| callers of a zone that is cut off | 415 ms, over that test's limit |
| one leader's questions | 12,000 a second, where 600 are allowed |

By calculation, 1,000 nodes that look every 30 ms make 67,000 reads a second of one prefix, and S3 allows 5,500. A store that throttles, or is slow, cannot be waited for (promise 16), and then the bug is back. So it would cost every payment a trip to the store, and still not close the bug.
A check alone, with no look, would cover a leader that was frozen without its peers. That was tried later, in 16 of the simulator's tests, and five failed. With followers 45 ms away a payment waited 90 ms, 30 payments cost 180 questions, and no node reached its long beats.

## A hold waits for a look

The worst of what was left was a short hold: all machines and the caller are frozen, a hold is opened as they wake, and a power cut sets their clocks. A hold of 30 s was closed 25 s early.
Now every opening among seven nodes or fewer waits for a look at the fence. `a_hold_that_is_asked_for_as_all_machines_wake_*` failed without that.

**Cost.** An opening takes as long as a look, and 200 ms at most. A node that opens holds without pause looks without pause, 10 ms apart. Neither was measured on S3.
A look that is too slow gives the hold no timer, since that would bring back bug 260 beside every slow store. Larger clusters do not look, by the calculation above.

**The rest has no fix.** In both of these runs the store goes out of reach, and a key comes that is dated a second later.

1. It comes a second later. Promise 16 wants it served.
2. Every machine is frozen for a minute, and it comes a second after they wake. Promise 30 forbids the date that they would give it.

Each node has the same memory, disk, clocks and packets in both. A question before every payment would end only the runs in which somebody can answer it, at the costs above.

## A look each second, and holds that wait to count a reboot

- Every node looks at the fence each second, where it was every 30, and checks its peers each second while the store is silent. A look is three reads, so that is 3,000 a second at 1,000 nodes. Making it cheaper is left to do.
- A key that is ahead waits 900 ms for the store, where it was 200.
- A hold that no look has followed starts on a timeline that counts no reboot, and is moved once one has. So none is short. The price is that such a hold is late by an outage, which among over seven nodes is new.

What is left is case 5 of the fault model. A model that wrote none of that code read the argument, and could not refute it: a question to another node before each answer only moves the limit. The verdict is model-labelled.

**What lost.** At first no hold waited for the store, which would have ended bug 928 too. Three tests of small clusters then failed: a hold from just before a backup was late after the restore, and kept a payment waiting. So up to seven nodes still wait.
The test of a power cut's last holds then moved from 3 nodes to 12, and from 300 ms to 600.

A move first added the poll's age to a hold, 50 ms in the simulator, and among 80 nodes that made one miss a poll and end a second later. Both timelines are now compared at the poll itself.
