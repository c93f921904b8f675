# The simulator, and how we know that it can fail

**Problem.** Real processes give few handoffs, and a failure there cannot be run again. The bugs that matter need two or
three faults, each within a millisecond or two of a seal, a vote or a sync.

```sh
cargo run --release -p sim -- seeds 0..100000   # totals, rare paths, longest waits
cargo run --release -p sim -- seeds 0..3000 --faults single    # only those with one fault at a time, for their tail
cargo run --release -p sim -- seeds 0..3000 --faults lasting   # one fault that is not healed
cargo run --release -p sim -- seeds 0..3000 --faults disaster  # backups, and a new cluster from one of them
cargo run --release -p sim -- seeds 0..3000 --faults fence     # the same, while the old cluster still runs
cargo run --release -p sim -- seeds 0..3000 --faults upgrade   # a rolling upgrade, with nodes that go back
cargo run --release -p sim -- seeds 0..3000 --faults volumes   # late mounts, and disks that move between machines
cargo run --release -p sim -- seeds 0..3000 --faults sleepers  # a node is long away, and its old peers' disks are harmed
cargo run --release -p sim -- seeds 0..3000 --faults trust     # the same, and an operator trusts the disks around it
cargo run --release -p sim -- seeds 0..3000 --faults clones    # as volumes, where no witness can see that its disk was away
cargo run --release -p sim -- trace 57          # one seed; --messages for every packet
cargo run --release -p sim --bin plant          # every planted bug, in one build
cargo test -p sim                               # 800 seeds, those that ever failed, and the scripts
```

## What runs

The shipped `Node`, the log, snapshot, witness and recovery code of `disk`, and `client::Session`. The server's threads
(node, log, chores, snapshots, archive) are played as queues that take time and keep no order with each other. Sockets,
framing, HTTP and Parquet are not simulated: the drills and the fuzzer have those.

A seed is about 18 simulated seconds, 450 calls, 19 finished handoffs and 34 faults, and costs about 80 ms of one core.
A fifth of that once went on asking each process which of its threads was due, which it now remembers.

- Five seeds in six mix faults without mercy, and owe right answers and an end. Each uses only some kinds of fault, and
  most faults wait for a note (a stage, an election, a change of members) or for a vote in flight.
- The sixth has one fault at a time on a good network, and owes the time promises for **every call**: 1 s for a failover,
  2 s in a moving range, 5 s after a power cut.
- Those all heal their faults within seconds, which hid [a voter that was never replaced](bugs.md#a-node-that-could-speak-but-not-hear-was-never-replaced).
  So with `--faults lasting` a seed has one fault that stays for 12 to 20 s under load. By then a useless node must be no voter,
  and no call or handoff may have been open for 8 s.
- A group is the most advanced state that any replica has applied. After every turn: one owner a key, rising epochs,
  equal digests at equal indexes, one leader a term, which wins it once, no replica back from its tombstone, no sound disk set aside, and no
  copy that fails its digest unless a fault garbled it. That last check exists because a repack hides a wrong copy.

## What it holds back from

- **Harm to disks stays a minority of every roster that any disk holds,** backups and laggards included, with learners
  counted. That is narrower than "a minority of the present roster".
- **The operator** gives `trust` only to a leaderless group that has lost a voter for good, or has never had all of its
  voters, and never for a rolled-back replica. Trust was first given to whole nodes, so a group could need a sound
  replica that shared its node with a harmed one: 6 of 95,000 seeds stuck so (2676 was the first). Making `trust` skip a
  replica whose replacement is on the same node stuck 22 of 5,000, because the older replica is usually the one that is
  needed. So `trust` now takes a prefix, and no seed is excused.
- **The calm**, which ends a run with every fault healed, allows each piece of work 30 s. Work that appears after cold shards have begun a merge by themselves is timed
  from that merge, up to 120 s in all. With parcels of two records, three merges in a row outlasted a flat 30 s while making
  steady progress (seed 4230).

The last two were added after seeds had failed: see [test-changes.md](test-changes.md).

## Results

The runs, oldest first. The longest waits are those of the seeds that owe the time promises, in ms: for a failover, in a moving
range, and after a power cut.

| commit | seeds | finished handoffs | longest waits | what failed |
| --- | --- | --- | --- | --- |
| three, while the code was changing | 0..95,000 | 1,802,420 | 821, 884, 3,062 in the last | **six could not finish**, and were [excused at the time](test-changes.md#a-seed-that-is-beyond-trust) |
| `c952119` | stopped at the failure | | | **61613**: [a voter left too soon](bugs.md#a-replaced-voter-left-before-a-majority-knew-that-it-had) |
| `66739ce` | 0..100,000 | 1,916,301 | 845, 905, 3,170 | none, and none was excused |
| `07f3e18`, once disks could hang and a failed sync dropped its writes | 100,000..130,000 | 572,444 | 767, 752, 2,089 | none, after [the fixes that this led to](bugs.md#a-write-whose-sync-had-failed-was-taken-for-synced) |
| `1568dde` | 200,000..300,000 | 1,934,108 | 819, 779, 3,491 | **218689**: [vouched for too soon](bugs.md#a-replica-said-that-it-was-vouched-for-too-soon) |
| `eea9c16` | 15,000 | | | **309541**, through [a fault of the simulated operator](test-changes.md#the-simulated-operator-after-seed-309541) |
| several, after the [retries](../decisions/retries.md) changed | | | | three stalls, each mended: **[420000](bugs.md#an-idle-node-said-that-it-was-overloaded), 513686 and [642418](bugs.md#one-failover-made-the-next-too-slow)**. Which fix was 513686's was not written down |
| `52a90b8` | 80,000 | | | none |
| `6dfb826` | 100,000, and 5,000 lasting | 1.9 million | 923 | none |
| `30f9643` | 100,000, and 5,000 lasting | 1.9 million | | none |
| `6804a45` | 100,000 | | | **1400724**, as [the run's last check was wrong](test-changes.md#the-eighth-check). With that mended, the same seeds passed |
| several | some thousands | | | **2103847**: [a stuck group](bugs.md#a-replaced-replica-came-back-beside-its-replacement-and-neither-could-be-trusted). **7103672**: [a slow failover](bugs.md#two-followers-split-the-vote-twice) |
| `e59c51f` | 100,000, and 10,000 lasting | | 952 | none |
| `54b5f16` | 100,000 | | | **3593063**: [a stuck group](bugs.md#a-demoted-replica-would-have-been-trusted-with-its-replacement) |
| `cf475b0` | the same 100,000, and 10,000 fresh lasting | 1.9 million | | none |
| `cf475b0` | 80,000 fresh | 1,540,216 | 856 | none |
| `6aea5ce` | 200,000 | | | **5200785**: [trust reached an ended group](bugs.md#trust-for-one-group-also-reached-an-ended-one) |
| `4ada74d` | 100,000, and 10,000 lasting | 1,923,427 | 950, 1,190, 1,787 | none |
| `51c0c2e` | 100,000, and 10,000 lasting | 1,923,439 | 950, 969, 1,801 | **5659114**: [the other half of that bug](bugs.md#trust-for-one-group-also-reached-an-ended-one) |
| `d2fee58` | 100,000, and 10,000 lasting | 1,926,460 | 957, 895, 1,709 | **5811678**: [a wait of 2.7 s](bugs.md#each-new-route-made-a-call-wait-afresh-on-a-paused-node) |
| `4726587` | 6,000,000..6,100,000, and the next 10,000 lasting | 1,917,779 | 951, 959, 1,693 | none |
| **`905b9b6`** | 6,300,000..6,400,000, and the next 5,000 lasting | 1,924,210 | 927, 1,017, 1,768 in the others | **6377769**: [a wait of 1.14 s](bugs.md#a-call-relied-on-a-relay-that-could-not-send), since mended |

Each of the last six rows had seeds of its own. Four of their 700,000 failed, all on faults that were old, and none on an answer about money.
So a clean 100,000 is weak evidence that no stuck group or long wait is left.

The run on `66739ce` had 44.7 million calls and 3.4 million faults, and took 407 s on 24
threads; the first row had 42.8 and 3.2 million. Before that row the simulator had found six bugs of progress, a panic, and an audit that
listed a currency from a garbled parcel ([bugs.md](bugs.md); review found two of them at the same time). Elections take under 400 ms. The rest of a
failover's wait is a caller, or a node that relays for it, waiting on the old leader.

**Planted bugs.** All 58 were caught with the runs on `07f3e18` and `eea9c16`, and all 59 on `2c0bccb` and `eb11a07`. Of the present 68, 62 were caught on `4ada74d`, and the other six on the last code.
One of those, `trust-in-the-wrong-one`, **survived at first**: it was tried only on the seeds that had ever failed, and its seed had since taken another course. It is now tried on all seeds, and the 280th catches it.

On `b542a5d6`, 221 of 224 were caught, on a crowded machine, where a test of real processes may also fail by chance. Two [had come to name the wrong tests](test-changes.md#a-first-call-that-is-replayed-by-its-own-attempt).
`queues-too-long` had no verdict, since its test failed without the bug. `plant` had been started without cargo, and so without the allocator's setting in `.cargo/config.toml`; with that setting it was caught.
Those three, and each that has been added or changed since, were caught on `02894e7c` or `b1216dc7`. `late-mount-is-excused` survived at first, because a second rule now guards its case. It now takes out both.

**Lasting faults.** With `--faults lasting`, the deaf voter's bug fails 17 seeds in 200. A node that lost the archive for good was tried too, and left 13 of
2,000 seeds with a retry of a forgotten key waiting at its leader. We left that fault out, wrongly taking promise 15 to allow it. It is back, and the leader is [mended](bugs.md#a-leader-that-alone-had-lost-the-archive-kept-old-history-out-of-reach).
Of seeds 10,000..15,000 on `e880155` **two failed**, and the giver was [mended](bugs.md#one-slow-disk-drew-a-small-merge-out-for-more-than-eight-seconds). Seeds 10,000..25,000 then passed.

**Bounds that small runs never meet.** Some are constants and not `Limits`: what a replica applies in a turn, a copy's backlog, entries in
flight, rounds before a seal, the size of a sweep. Once, in a copy of the tree, 14 of them were cut to a few bytes or items. 3,000 seeds passed.
So did 1,498 of 1,500 with 1 to 4 replicas, up to 9 shards and three times the load. In the other two the simulator harmed two disks of
four, as its bound assumes an odd number. A first try also sent each slice and parcel in a packet of its own, which the network then
reordered. No answer was wrong, but 37 of 1,770 seeds outlasted the calm, and in those that were traced a copy was crawling: a receiver keeps nothing that comes early.

## Where seeds are too shallow

All of the first 49 planted bugs were caught, 43 by seeds (37 within the first hundred, the last at seed 2,865) and one by the
ledger's own randomized test. The other five break the finer rules for unvouched votes. Four were tried on 6,000 seeds,
a seventh of them aimed at elections, and survived: each takes half a dozen faults at just the right messages, and a run
spends its steps on heartbeats and payments.

So `node/src/consensus/tests/interleavings.rs` drives three replicas' consensus with no clock and no shard, where every step
is a message, a timeout or a crash. A run costs a quarter of a millisecond.

| rule taken out | runs until two entries are committed at one index |
| --- | --- |
| an unvouched vote, or candidate, needs unanimity | 49 and 120 |
| follow only a leader that this run voted for | 5,061 |
| be vouched for only once the leader's first entry is here | 6,132 |
| count only votes that this run asked for | 26,771 |
| vote only on a request that names this run | not in 3,000,000 |
| give an unvouched candidate no term twice | not in 3,000,000 |
| none | not in 3,000,000 |

The last two rules now have a script each, which stops the world at the very ballot: `election-that-straddles-a-rollback` and
`term-won-twice`. The search also runs with a fourth replica that keeps changing places with a voter; 200,000 such runs found
nothing. But it also missed, in a million runs, a [planted bug](../decisions/vouching.md) that a script catches. There may be other faults that deep.

The scripts were tried on 15 planted bugs as well (`plant --tests "-p sim --test scripts"`). They caught all 15, but three
scripts passed with the very bug that they describe, and were sharpened until they did not.

## Half a million seeds, again

On `57b3a07`, 502,400 fresh seeds passed and none failed: 1,570 for each core from 40,000,000 on, in blocks 20,000 apart. Later changes to callers under overload gave every seed another course.

## Sleepers, after the fixes of bugs 100 and 102

The aim was 100,000 fresh seeds of `--faults sleepers` with none stuck. **It was not met:** 19,500 were run, on six crowded cores, and one was stuck. None gave a wrong answer.

| commit | faults | seeds | what failed |
| --- | --- | --- | --- |
| `77d12cef` | `sleepers` | 12,000,000..12,007,500 | none |
| `403984f8` | `sleepers` | 12,100,000..12,112,000 | **12111917**: [bug 125](../bugs/125-an-old-copy-beside-its-replacement.md) |
| `403984f8` | `trust` and `clones` | 12,000,000..12,001,000 of each | none |

The seeds on `77d12cef` did not find the [gap in the fix of bug 102](../bugs/102-an-old-copy-counts-past-the-latest-boot.md) that a script then showed.

## On `ca0ffdfe`, the final code

Later commits change only tests and documents. **All 200,000 fresh seeds passed, and none was stuck.**

| faults | seeds | handoffs | calls | faults injected |
| --- | --- | --- | --- | --- |
| `sleepers` | 41,000,000..41,100,000 | 916,605 | 38,514,947 | 4,643,485 |
| the ordinary ones | 42,000,000..42,100,000 | 1,792,006 | 62,478,284 | 3,181,859 |

**The planted bugs were run whole only on `1630f5cf`**, where 230 of 234 were caught. Two survived, and a third was given up after 43 minutes of seeds: [second rules had come to hide them](test-changes.md#three-planted-bugs-had-come-to-be-hidden-by-second-rules).
The fourth had no verdict, since on starved cores a test timed out without the bug. On the final code those four were caught, as were the six others that had been added or quoted anew. The other 227 were not planted again.

`a_steep_climb_with_faults_keeps_every_promise`, which CI leaves out, passed on `1630f5cf` with its 225 nodes, in 52 minutes.
