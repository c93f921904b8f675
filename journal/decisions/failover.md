# Failover on evidence

[docs/internals/failover.md](../../docs/internals/failover.md) says how it works now. It came in with "Fail over on evidence: followers judge a leader by its link, and callers ask them" (`77d7fdf`).

**The problem.** At the peak, a killed leader's payers waited 340 to 370 ms, and a paused one's 460 to 570. Followers always waited 270 ms, even when the kernel had
already told them that the leader was gone. Callers could not tell a slow leader from a dead one, so they guessed with [timers](retries.md), and remembered which nodes had been silent.
Seeds kept finding two faults in turn for which that memory was wrong. In [6377769](../verification/bugs.md#a-call-relied-on-a-relay-that-could-not-send) a caller avoided the new leader, and asked the old one to relay.
We first turned that story into a routing test. The old code made a call wait 403 ms in it, where two round trips would do.

## When followers give up

A simulated leader under load was stopped 60 times, a second apart, and then for good. The last column is the longest wait after that final pause.

| silence that starts an election | elections in stalls of 50 to 100 ms | in stalls of 50 to 200 ms | the real failover, ms |
| --- | --- | --- | --- |
| 60 ms | 50 | 56 | 125, since callers ask after 120 |
| 110 ms | 1 | 41 | 125 |
| 250 ms | 0 | 0 | 250 |
| **three times the longest recent gap, from 110 to 250 ms** | 0 | 3 | 200 and 250 after those stalls; under 130 without them |

These were one-line changes to `consensus/detector.rs`, and were not committed.

We planned to require a refused redial after a reset. It adds nothing: a reset on one link moves one follower, and pre-vote needs a majority. `failover/false-resets`
resets a fifth of one follower's messages for 5 s, with no election and no wait over 20 ms.

## How callers find out

- **The winner tells every connected client.** Not built. It cannot reach a client that has no connection to the winner, so callers need a way to ask in any case. And it puts a burst of
  10,000 packets on the one node that has a backlog to serve. It would spare each client's first call after a pause its 120 ms, which is the cost of our choice. It would not shorten the longest wait.
- **The call itself waits at a follower.** Not built. It saves a round trip if that follower wins, but a busy caller would copy thousands of calls at every false alarm.
- **One inquiry for the shard waits at a follower.** Chosen. Routing lost its memory of silent nodes, its probes with copies of calls, and 8 of its 16 timing constants. Its code is only 5% shorter.

What should make a caller patient? Seconds to recover in `routing/tests/calls/crowd.rs`, on one draw, with 400 callers and with 2,000 that make the same load:

| patience follows | 400: all stop for 0.4 s | all slow for 3 s | half slow | one slow | 2,000: all stop | all slow | half slow |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the old design | 2.4 | 2.9 | 4.2 | 3.8 to 13 | under 10 | under 10 | 10 to 17 |
| **twice the queueing delay that followers report** | 2.8 | 4.4 | 4.7 | 0.7 | 6.0 | 17.4 | 11.9 |
| that, or twice the caller's own slowest answer | 2.1 | 2.5 | 3.1 | 0.7 | 4.2 | 8.7 | 9.6 |

Over more draws the chosen design took 6.0 s at most in all 32 cases with 400 callers. With 2,000, it took under 12 s in every case but that of all nodes slow, which took 14 to 17 s.
**That case is worse than before.** The third row mends it, but one slow answer for any reason, such as a payee check that met a failover, then delays that caller's next
failover for seconds. That was the cause of several failed seeds in the old design. The model's nodes do not pace their callers, as real ones now do.

## On real processes

`pennyrail drill scenarios/peak-failover.toml --scale 0.1`, on 32 cores that others were using, with a load average of 65 to 100. The longest wait of the failed leader's payers, in ms:

| | three kills | three pauses | the load generator's own lag, p99 |
| --- | --- | --- | --- |
| before | 363, 406, 331 | 650, 475, 1,337 | 159 |
| after, in the run before that one | 155, 317, 255 | 189, 271, 334 | 162 |
| after, in a quieter minute | 87, 63, 233 | 214, 255, 228 | 30 |
| after the fixes below, at a load average of 130 | 240, 98, 147 | 275, 146, 202 | 51 |

The machine was too busy for these to show the targets of 150 and 300 ms, or whether the others' p99 doubles. It did in two cases of six in each of the last two runs, but it also moved by more than that with no fault at all.

In the kill that took 233 ms, the election came about 140 ms after the signal, against 45 in the others. The likely cause is that Linux frees a process's memory before it closes its sockets.
A test process on that machine closed its socket 8 ms after `SIGKILL` with 10 MB, 47 ms with 250 MB, and 487 ms with 1 GB, in pages of 4 KB.

## What the seeds found

We ran only the seeds with one fault at a time, with the limits cut to 620 and 900 ms, to see the tail before it broke a promise.

- **9012662, 1.01 s.** Each split began a caller's doubt afresh, and the youngest call's silence hid the oldest's. A new route with the same leader is now asked about at once, and the oldest silence counts.
- **9135810 and 9133306, 0.78 and 0.91 s.** A relay's answers to other calls excused its silence about this one. And a lost request waited 400 ms, and then met a second fault.
  It now waits 240, and only counts as lost once a later request has been answered.
- **9243267, 1.09 s.** A follower reported the leader's jitter as if it were a queue, so the caller paced itself. The leader was cut off from it, and each unanswered frame doubled the pause.
  The report now has both figures, and evidence that a leader has failed or cannot be reached ends its pacing.

After those fixes, the longest wait in the 25,000 such seeds of 9,300,000..9,450,000 was 747 ms where 1 s is promised, and 896 ms where 2 s are. The one that we traced was a slow disk.

**A wrong guess.** Our first runs of the crowd never recovered, and we tried eight tunings of patience. The cause was in the model, whose shards all had one group id: one doubt relayed every shard's calls. Counting requests by kind showed it at once.

## On a quiet machine

`peak-failover.toml` at full size on `f36995d`, on 32 cores that ran nothing else, three times. The longest wait of the failed leader's payers, in ms:

| | three kills | three pauses |
| --- | --- | --- |
| first run | 197, 154, 154 | 164, 143, 204 |
| second | 187, 151, 289 | 139, 140, 225 |
| third | 203, 157, 164 | 140, 141, 136 |

Pauses meet their 300 ms. **All nine kills miss their 150**, and take as long as a pause, which fits the guess that a large process's sockets close too late to help. The others' p99 doubled in 3 cases of 18.

## Why a kill was no faster than a pause

**Our guess was the smaller half of the cause.** A test process was killed, and we timed the end of its oldest and its newest connection, in ms:

| it held | newest | oldest |
| --- | --- | --- |
| 2 sockets | 2 | 2 |
| 2 sockets, and 500 MB in small pages | 34 | 34 |
| 10,000 sockets | 2 | **92** |
| both | 38 | **133** |

Linux closes descriptors from the highest down, and a node's links were its oldest. So its followers were the last to be told, and gave up on silence first. The report now has `elected_ms`, which shows it.

We ran `peak-failover.toml` with a tenth of its load and accounts, all 10,000 clients, and a kill every 8 s. Other work shared the 32 cores, so the load generator's lag (p99) is given for each run.

| | lag | until the election, in five kills | longest wait |
| --- | --- | --- | --- |
| before | 4 | 109, 91, 111, 105, 106 | 96 to 213 |
| | 4 | 109, 105, 110, 109, 110 | 116 to 125 |
| **links and listeners get the highest descriptors** | 2 | 23, 18, 18, 93, 20 | 96 to 141 |
| | 26 | 16, 26, 80, 51, 59 | 103 to 327 |
| | 55 | 58, 44, 133, 258, 174 | 175 to 452 |
| | 238 | 81, 114, 164, 126, 90 | 331 to 672 |
| that, and a second process shares the memory, so that it is freed last | 16 | 53, 42, 10, 9, 11 | 76 to 321 |

The second process is in "Try a second process that frees a killed node's memory after its sockets have closed". It gave the fastest elections, and we removed it all the same. It does nothing when the kernel or a
supervisor kills the whole group, it shows in `ps` as a second node of the same size, and it needs a bare `clone`. It should come back if a quiet run shows that memory alone takes 100 ms.

The longest wait gains less than the election, since a caller hears nothing until its own socket's turn. **[At full size](../measurements/three-days.md#failovers), on a busy host, both targets were missed.** The others' p99 doubled in 3 of the 10 kills before, and in
1 of the 20 after, but it moved by more than that between faults.

## Two seeds in half a million

Of the 501,600 fresh seeds from 30,000,000 on `b54871f`, two failed. In 30132336 a read took 1.08 s, and in 30363318 1.05 s, where 1 s is promised. Neither gave a wrong answer.

We took them for more of 6377769's class, and were wrong: the shard had no leader for a whole second. In both, the four followers of five replicas split the vote two against two,
waited out an election timeout, split it again, and then waited a timeout that had doubled. After seed 7103672 we had made a tie rarer, but only between two replicas. With five, the
better candidate's silence does not stop the other, which gets its pre-votes elsewhere.

The seeds' own tail did not show this. In 12,000 seeds with one fault at a time the longest wait was 623 ms, before the fix and after it, and those that we traced were slow disks and
callers cut off from a leader. So `crates/sim/tests/elections.rs` strikes a leader 100,000 times, and times only the election. It found a second way to meet the timeout. A follower that campaigned
just before the leader's last entry came was refused, asked again, and lost, because Raft counts only each voter's first answer.

| of 25,000 each, those that waited for a timeout (and the longest, in ms) | 3 replicas, killed | 3, paused | 5, killed | 5, paused |
| --- | --- | --- | --- | --- |
| before | 445 (647) | 0 (259) | 135 (352) | 8 (554) |
| the better of two candidates campaigns again after 30 ms | 445 (399) | 0 (259) | 0 (93) | 0 (264) |
| **that, and each follower has a second turn** | 0 (100) | 0 (259) | 0 (93) | 0 (264) |

We chose to make a split vote cheap, and not rarer still. The rival was that a replica gives up its own campaign when it grants a pre-vote. It was not built: it leaves a window as long as a sync, and
on a link that is slower than the followers' turns each could make the other give up for ever.

The scripts for these found a third delay, in the caller. If its inquiry brought a later roster with the same dead leader, it forgot that the connection had broken, and waited out 120 ms of silence.

**Near misses.** After those fixes, 40,000 seeds of `--faults single` from 100,000 on `8502294` passed. We traced their five longest waits.

- **109260, 1.35 s** where a handoff allowed 2. A caller with no route asked a node that was cut off from the others ten times running. Every other try goes to the node that spoke last, and the tries between
  picked the same one by chance. They now leave it out.
- **122362, 106931 and 101471, 0.72 to 0.95 s, were [mended later](hung-disks.md#a-disk-that-is-slow-and-has-not-hung).** Each had a leader with a slow disk. In the first, a sync that finished just inside the 300 ms after which it would hand over began the count afresh, and a payment
  waited through several. So a disk whose syncs all take nearly that long keeps its leads, and a long search may find a second's wait there. Adding the stalls up would mend it, but must not move leads when all disks are slow.

## A first inquiry after 40 ms

After a kill the election took 25 to 50 ms, but a caller waited until its own socket was closed, for up to 120 ms. It now asks a follower after 40 ms, if that leader's last answer to it was quicker than that
and no lag has been reported. So in an overload each caller asks early at most until its first slow answer.

`peak-failover.toml` ran for 34 s at `--scale 0.3`, with all 10,000 clients, on 16 cores of a shared VM and with data in memory, once each. The longest wait of the failed leader's payers, in ms:

| | two kills | two pauses |
| --- | --- | --- |
| before | 97, 64 | 137, 136 |
| after | 66, 46 | 146, 115 |

With three nodes and 10,000 clients on 8 cores that they shared with the load, a kill took about 260 ms with or without this. The generator itself then lagged by 45 ms, and the other payers waited nearly as long.

**A mistake.** The first inquiry put off the next round. A caller that was cut from a sound leader then needed 167 ms to go round it, which `failover/cut-off-from-its-callers` caught.

## Costs

- A failover costs each waiting caller one or two inquiries, and so does any stall of over 40 ms. Nothing is broadcast.
- A caller learns of a paused leader's successor only by calling, so its first call after the election waits 40 ms.
- Linux frees a killed process's memory before it closes its sockets. If that takes over 110 ms, a kill costs what a pause does.

## Sparing the survivors of a lost shard

When a shard has lost its majority, a crowd's inquiries could swamp the nodes that are left. So a node that has had no evidence for half a second, and is asked 200 times a second, says at once that the shard seems lost.
The caller then spares it for 9 s, but never spares a majority, which could elect a leader unseen. The node tells those callers when the shard is back. [Flow control](../../docs/internals/flow-control.md) says what becomes of the calls.

## When a client refreshes its routes

A client hears no gossip, so it also refreshes its routes. It asks for a call's route after 2 s and 32 calls, or else after 30 s, and fetches the whole map if it has missed two splits of a shard.

## The order of campaigns

Followers campaign in the roster's order, 30 ms apart, with slow nodes last. If two split the vote all the same, both know which has the longer log, or else the lower id, and that one alone campaigns again.
Only when that fails does anybody wait for Raft's random timeout, of 270 to 400 ms. The code is in `crates/node/src/consensus/detector.rs`.
