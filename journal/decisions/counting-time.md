# Holds count time

**The problem.** Holds expired by dates, and each way in which a date could be wrong had bred a rule: a median, a trusted time, polls, a watermark, two kinds of timer. `ClusterClock` had 26 fields.
A leap of all clocks still closed holds ([79](../bugs/79-a-leap-of-both-clocks-expires-holds.md)), late holds decided payments ([144](../bugs/144-an-overdue-hold-decides-payments.md)), and each opening asked most nodes for the time.

## Options

Only the last was built. The others were dropped on paper.

| option | verdict |
| --- | --- |
| A counter in each shard's log, which skips every gap | Every outage makes every hold late, and an idle shard with a hold writes each second. |
| The same, carried over a gap by a confirmation | A hold that is opened between the restart and the confirmation must not gain by it, so holds need a state of their own anyway. Merges must reconcile two counters. |
| One count for the whole cluster, stored in each hold | A node that was down through a leap returns with another offset, and nothing says whose is right. |
| A committee of timekeepers | Each of them is asked by every node. |
| A timer for every hold, until a check confirms its date | It is never early, but a hold that is opened just before a power cut is late by the outage. Format 3 did this from the start, and format 4 since [bug 170](../bugs/170-a-frozen-minority-shortens-holds.md), which this price ends. |
| Each node counts, and a date stands for the count while the two agree. Otherwise the hold gets a timer. | Chosen. It needs one new variant, `Timing::Left`, and timers already go through handoffs and backups. |

**Why a leap and an outage can both be handled.** A leap looks like a pause, but not like a restart. So a gap in a running process counts only if another node ran through it, and an outage of all counts once most clocks agree.
A leap gives every hold a timer at once, so a restart after it does not count it either.

**The confirmation is a sample.** A node asks 30 others at most, evenly spread by address, and passes its kept time on to whoever asks it. If a tenth of 1,000 clocks are wrong alike and at random, the binomial odds of a wrong majority in one sample are about 1 in 10^8.
With a third they are 3%. Even then a node that has kept the time is not overruled for ten minutes, or the step's length.

## Numbers

| | polls | counting |
| --- | --- | --- |
| median hold, and payment, among 3 processes | 5 and 4 ms | 5 and 5 ms |
| the same among 40 | 11 and 5 to 9 ms, in two runs | 6 and 5 ms |
| questions for 30 holds in 3 s, among 80 simulated nodes | 64 for each poll | 24 at most in all |

Those times are from builds with debug assertions, on four shared cores. 1,200 seeds of `--faults clocks` passed after the first three failures below were mended.

## What failed

- *A clock that a kept time bears out wins a tie.* Five of 1,200 seeds dated entries 0.25 to 1.2 s early, because a wrong clock happened to match a count that had lost a pause. A later clock now wins if it is near, unless the node's own count or most clocks in reach decide.
- *Counting nodes where no majority agrees.* Five nodes on one machine outvoted two machines.
- *Giving a timer afterwards.* The check that showed a frozen leader's date to be early also moved its kept time past that date, and the expiry went first. Expiry now stops short of any hold that is not checked yet.
- *Logging an age every second.* In seed 30132336 an account was handed over about once a second, and its hold of 2 s lasted 19. Ages are logged more often as the date nears.
- *Waiting for every answer after a start.* Beside dead nodes that added half a second to a power cut.
- *No allowance for keys when all clocks are behind the log.* It refused every payment after a reboot that reset the clocks.

## What no design can fix

If every clock in reach is wrong alike, a shard sees just what it would at another time with right clocks. So most clocks that change while their nodes are down pass for an outage.
The tests named `outside_the_fault_model_...` in `crates/sim/tests/suite/hold_clocks.rs` show the other cases.

Two clocks that differ, with no count and no third clock to decide, are the same whichever is wrong. The later one wins up to a minute, since an entry must not be dated before its call. Beyond that the earlier wins, since an early date shortens no hold.
