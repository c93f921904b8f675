# The commit path: what each step costs

**The problem.** `production-rush` over HTTPS has a commit median of 14 ms and a moving p99 of 27, where 9 and 15 are the aims.
This page measures changes to the path inside the nodes. **None of them ran at full size or during a handoff.** [A later study](moving-payers.md) did both.

## Method

Three nodes in three zones carried four fixed shards at a quarter of the rush's peak: 52,000 calls a second over HTTPS, 3 million riders and no holds.
They had 6 cores and the callers 3, on a machine of 32 EPYC cores that ran nothing else. There was no LTO.
Switches changed every 1.4 s in a random order, and a sample of payments was timed at each stage. Six runs passed their checks.
The host kept the cores waiting for 190 s in one, 36 s in another, and about a second at most in the rest. Half of the runs also kept huge pages on.

A cell is the median of 18 windows. Waits are in ms, and CPU in µs a call. *Commit* is the mean time from proposing to applying.
Each of the first three rows adds to the one above. Each later row adds only itself to the third.

| | p50 | p99 | commit | CPU: loop, edge, log |
| --- | --- | --- | --- | --- |
| as now, with beats mostly of 6 ms | 12.2 | 18.4 | 4.95 | 21.1, 33.9, 2.8 |
| a drill's delayed packets leave before a pass's work | 12.2 | 18.2 | 4.79 | 21.5, 34.4, 2.4 |
| followers apply while their disk syncs | 11.9 | 17.6 | 4.36 | 20.8, 34.7, 2.8 |
| **beats of 4 ms** | **10.3** | **14.9** | 4.17 | 22.1, 35.4, 2.9 |
| no long beats, so 3 ms | 9.6 | 15.8 | 4.08 | 25.9, 37.4, 3.5 |
| a time slice of 0.1 ms for the log's thread | 11.9 | 17.7 | 4.23 | 21.8, 33.7, 2.4 |
| one of 0.3 ms for that and the loop | 11.7 | 17.2 | 4.22 | 22.6, 35.5, 2.5 |
| no write lingers | 11.7 | 16.8 | 4.02 | 20.6, 33.6, 3.7 |
| timers have a slack of 1 µs | 11.6 | 17.0 | 4.31 | 20.0, 34.6, 2.3 |
| the loop never rests | 11.9 | 17.1 | 4.32 | 20.9, 33.5, 2.6 |
| each node is pinned to two cores | 11.8 | 17.4 | 4.38 | 21.7, 33.9, 2.3 |
| answers are mailed before packets are sent | 11.9 | 18.6 | 4.64 | 21.4, 34.7, 2.5 |

A row's p99s have quartiles 2 to 9 ms apart, so differences of a millisecond there mean nothing.

## What it shows

- **The beat is the one large item.** Beats of 4 ms took 1.7 ms off the median and 2.7 off the p99, for 4% more CPU.
  But these cores were half idle, and the rush's are not. On 8 crowded cores, ending long beats once raised the median from 22 to 25 ms, and once lowered it from 16.6 to 14.4.
  Among 12 nodes long beats [save 12 to 22%](long-beats.md). So the choice needs a run at full size.
- **Long beats are on while cores are idle.** A node reports a full core as soon as its edge has a thread. It has since come to go by the machine's spare cores too.
- **The p99 is not twice the median on cores that have room**, but 1.5 times. The slowest 3% differ in the wait for a beat (1.9 ms more), the third voter (1.5), the relay's hop (1.3) and the way back (0.7).
  On crowded cores every hop grows, and the loops waited for a core for 0.6 of the time that they ran.
- **Applying while the disk syncs** takes 0.4 ms off a commit for nothing. With it, 3 of the simulator's 1,015 tests failed, and we did not find out why, or run them without it.
- **The log's short slice** halved that thread's wait for a core on crowded cores, from 2.5 to 1.2 times its running, and from 5.6 to 2.4. No gain in a payment's wait was shown.
- **A drill's delayed packets wait for their sender's pass**, as no real network's would. Sending them first takes 0.16 ms off a commit, and 1.3 ms on crowded cores.
  It speeds up no real cluster, and would spoil comparisons with earlier releases, so it must stay out.
- **The loop's profile is flat.** On crowded cores, paying and its prefetches were 16%, credits 3%, and the kernel 18%. Keeping huge pages on saved the loop 4% at most, which is within the noise.

## Wrong guesses

We expected the followers' turns and lingering to be worth over a millisecond, and they are worth half of one. Sending answers first gained nothing.

## The code

`6434d8f6` has followers apply while they sync, `7a65c9ad` sends a drill's delayed packets first, and `f1220e3e` shortens the log's time slice. They are in the history, and the first and the last are in force.
