# The check from outside, against the list of promises

[promises.md](promises.md) is the fixed list: what the brief and the documents promised at `c61c1d0`. It is not changed when a document is.
[`outside-check/`](../../outside-check) was brought up to it by someone who wrote none of the ledger's code and did not read it. The sources were the documents and the reports of the known bugs.
[The first round](independent-check.md) has the method. To repeat everything:

```sh
cargo build --release
sudo outside-check/check.py all /tmp/check --older PROGRAM   # a release build of c61c1d0, to upgrade from
```

**Every run here was made on a shared and very busy machine.** The check had six of its 32 cores, often with two clusters to a core, and compilers ran on those cores too. The load average was 30 to 170.
That can break a promise of time. It cannot excuse a wrong answer.

## The repeat after the last fix

On `1aca129`, whose ledger code is the last. CI and a search of seeds shared the 32 cores for most of it, at a load average of 20 to 110. **No run or scene that ended found money lost, doubled or misreported.**

| what | result |
| --- | --- |
| all 41 scenes: 112,180 requests, 141 faults | 40 held. `power_cut_without_archive` broke G10 and D17, which is bug 52. |
| `wide`, `strain`, and `upgrade` from `c61c1d0` | Held. |
| `backups`, `upkeep`, `tides`, `floods` | Broke G7 and G8, and `upkeep` B6 too, with waits of up to 3.1 s. Each breach that we looked at, in all four clusters, fell in the same five seconds, at a load average of 88. We take that for the host. |
| `backups` and `upkeep` once more, at a load average of up to 32 | Held. `tides` and `floods` were not repeated. |
| `hostility` | Broke G7, G8, G12 and D29 both times, and at first B11 and G9 too. A hostile token hurt 74 calls, and then 18, with waits of up to 3 s. That was [bug 37](../bugs/37-other-limits-of-time.md)'s handshakes from one address. |
| `round` | **No verdict.** A shard stayed without a leader after a power cut with one old folder, which is [bug 58](../bugs/58-a-power-cut-with-a-copy-older-than-its-replica.md). Later faults then took two of its disks, so the books could not be closed. |

On the same commit, 100,000 seeds of `--faults sleepers` passed. Of the 56 first cases on real processes, 53 no longer show their bug, and three cannot be staged any more: one each of bugs 16, 18 and 19.
Not run on it: the planted bugs, long searches of the other kinds of seed, the scenarios at full size, and the README's two commands on two cores.

The rest of this file is from while the fixes were landing.

## What was added

- **[Scenes](../../outside-check/README.md#scenes)** stage the requests and faults behind the known bugs, each on a secured cluster of real processes. Most have the clients of a run beside them, and all have their money judged as a run's is.
- **A hold is judged from when it was asked for**, and no longer by the `expires_at` in its answer. One machine's wrong clock excuses nothing, however many nodes it has. Both rules are [stricter](test-changes.md#the-outside-check-counts-a-hold-from-its-request).
- **`check.py all`** gives each listed promise a verdict, with counts.

A promise is *held* if it was tried and never found broken. That is no more than the checks say: several promises have clauses that nothing here tries, and [the check's README](../../outside-check/README.md#what-it-cannot-show) lists them.
One breach is counted against every promise that its verdict [bears on](../../outside-check/promises.py), so the counts overlap.

## What is broken

**On the fixed code no run or scene found money lost, doubled or misreported.** On `b417cc3`, 38 of the 41 scenes held. These did not:

| scene | promise | what happens |
| --- | --- | --- |
| `revocation_and_recovery` | G19 | A released node starts while it is cut off. An admin's token that was revoked meanwhile reads `/metrics` there and runs `trust`, though the answer did not name the node. This is what is left of bug 18 |
| `power_cut_without_archive` | G10, D17 | After a power cut no shard serves until the archive answers. **`c61c1d0` kept this promise.** It is the price of the fix for bug 3, and is bug 52. From outside this scene cannot be told from `rolled_back_without_archive`, in which B17 forbids serving |
| `refunds_all_at_once` | G12, G21 | Of 150,000 old refunds, 136,525 were paid in the scene's 45 s. Other callers were served throughout |

The 45 s are in no document. A claim of steady progress was tried in their place, but `c61c1d0` met that too, so it was less strict and was dropped. Given time, both builds paid every refund once:
`c61c1d0` in about 50 s and `b417cc3` in about 160, in one run each on crowded cores. So this scene shows a slow rate, and does not show bug 29's standstill.
[Side by side](../bugs/29-refunds-block-their-own-look-ups.md), the fixed code was the faster in three pairs of three.

**Most runs also broke promises of time**, as the next table says. The recorder itself woke up to 1.5 s late in some, so the crowding is a likely cause. That is not proved, and these breaches stand until the runs are repeated on a quiet machine.
Alone on six crowded cores, `hostility` hurt 14 calls, and [it fails on `c61c1d0` as well](../bugs/37-other-limits-of-time.md#new-https-connections-wait-behind-a-crowds-handshakes-fixed-for-earlier-crowds).

## The runs

Each was made once, except where a commit has a row of its own. From `d26efaa` on the folders were in memory, since the shared disk was nearly full, so syncs cost nothing there.

| commit | run | requests | broken |
| --- | --- | --- | --- |
| `d96b85a` | seed 1 with `--wallet --specialists --rate 600`, by the check as it was, on four cores | | No verdict: the disk filled |
| `d96b85a` | the same again | 916,993 transfers | Time only: 7 stalls of up to 1.85 s, 3,591 late calls, 59 late keys, 15 slow credits, 2 audits, 3 slow hang-ups, and a calm that was never whole |
| `d96b85a` | `tides` | 969,226 | Time only: 6 stalls of up to 1.43 s, 3,248 late calls, 5 audits and 2 checks of revocations |
| `81102f2` | `round` | | No verdict: a client started late, and gave up funding its accounts in a power cut. It now waits longer |
| `81102f2` | `wide` | 250,475 | 5 short holds (bug 6, not fixed by then), 11 malformed requests that a starting node [put off](test-changes.md#the-outside-check-lets-a-starting-node-put-off-bad-input), and many limits of time |
| `d26efaa` | `round`, and 12 scenes | 800,684 | Nothing |
| `d26efaa` | `upgrade` from `c61c1d0` | 176,780 | Nothing |
| `8027211` | `backups` and `upkeep`, and 16 scenes | 848,866 | 3 reads of up to 2.6 s, 5 hang-ups of up to 2.7 s, a SIGTERM of 3.3 s, and the first two scenes above |
| `a0d5a00` | `round`, and 8 scenes | 800,334 | 2 reads of 2.3 s |
| `b417cc3` | every scene | 112,257 | The three above |
| `b417cc3` | `wide` and `hostility`, on the same cores as each other and as three scenes | 482,194 | Time only: stalls of up to 2.9 s, 8,023 late calls, 3,508 hurt by a hostile token, 517 slow credits, 325 late keys, 16 audits, 6 hang-ups, and 3 calms that were never whole. The stream across a cut link had nothing acknowledged in its first 3 s |
| `b417cc3` | `strain` | 175,578 | 2 batches of a flood waited over 10 s |
| `b417cc3` | seed 2702 with `--wide --wallet --rate 400 --faults cut_between_leaders isolate`, alone on the six cores, as a control | 46,449 transfers | Nothing |
| `b417cc3` | seed 2710 with `--rate 400 --faults tide_and_crashes flood_split`, alone on the six cores | 131,004 transfers, and 4.5 million in the flood | Nothing |

**Of `floods` and `tides`, only one episode each was run on the fixed code.** Nor has `all` been run as one command, so its length on a quiet machine is an estimate: 15 to 20 minutes on 32 cores.

## The scenes fail on `c61c1d0`

Of the 39 scenes that there were then, 36 failed on `c61c1d0` in one run. In `merged_away` and `merged_away_and_trusted` the judge of money found the double spend by itself.
`refunds_all_at_once` held with 90,000 refunds, and failed with the 150,000 that it has had since. Of the two that came later, `revocation_and_recovery` fails there too.
Three hold on it: `receiver_lost_before_the_seal` and `power_cut_without_archive`, which try promises that it kept, and `requests_that_waited`, for which see below.

## Each promise

The figures are checks. The second column of verdicts has the rows above from `d26efaa` to `a0d5a00`, and the last has `wide`, `hostility` and `strain`. On the fixed code nothing exercised B12 to B15, B19 or D32. B10 and D3 were tried only by seed 2710, which is in no column, and held in its 3 checks.

| promise | scenes on `c61c1d0` | while the fixes landed | scenes on `b417cc3` | runs on `b417cc3` |
| --- | --- | --- | --- | --- |
| B1 | **broken**, 582 of 51,489 | held, 2,318,481 | held, 56,270 | held, 660,707 |
| B2 | **broken**, 137 of 60,238 | held, 2,648,362 | held, 65,346 | held, 721,158 |
| B3 | **broken**, 3 of 110,857 | held, 2,782,466 | held, 114,857 | held, 797,711 |
| B4 | **broken**, 707 of 46,098 | held, 1,692,783 | held, 50,182 | held, 436,843 |
| B5 | held, 208 | held, 12,963 | held, 264 | **broken**, 16 of 4,102 |
| B6 | **broken**, 29 of 948 | held, 40,977 | held, 938 | **broken**, 1 of 8,077 |
| B7 | held, 1 | held, 568 | held, 1 | held, 775 |
| B8 | **broken**, 497 of 2,393 | held, 568 | held, 2,151 | held, 775 |
| B9 | **broken**, 572 of 14,270 | held, 1,103,049 | held, 15,102 | held, 385,585 |
| B10 | not exercised | not exercised | not exercised | not exercised |
| B11 | **broken**, 12 of 50,772 | held, 2,346,993 | held, 55,550 | **broken**, 518 of 665,591 |
| B12 | not exercised | not exercised | not exercised | not exercised |
| B13 | not exercised | not exercised | not exercised | not exercised |
| B14 | not exercised | not exercised | not exercised | not exercised |
| B15 | not exercised | not exercised | not exercised | not exercised |
| B16 | **broken**, 149 of 96,153 | held, 4,009,910 | held, 105,012 | held, 1,097,550 |
| B17 | **broken**, 1,078 of 1,413 | held, 1,108 | held, 1,540 | not exercised |
| B18 | **broken**, 289 of 51,080 | held, 2,317,981 | held, 55,854 | held, 660,707 |
| B19 | not exercised | not exercised | not exercised | not exercised |
| G1 | **broken**, 12 of 50,772 | held, 2,317,804 | held, 55,550 | held, 660,707 |
| G2 | **broken**, 137 of 60,238 | held, 2,648,362 | held, 65,346 | held, 721,158 |
| G3 | **broken**, 4 of 62,019 | held, 2,520,528 | held, 64,923 | held, 677,122 |
| G4 | **broken**, 707 of 46,098 | held, 1,692,783 | held, 50,182 | held, 436,843 |
| G5 | held, 208 | held, 12,963 | held, 264 | **broken**, 16 of 4,102 |
| G6 | **broken**, 572 of 14,270 | held, 1,103,049 | held, 15,102 | held, 385,585 |
| G7 | **broken**, 29 of 948 | **broken**, 5 of 498,439 | held, 938 | **broken**, 8,024 of 118,853 |
| G8 | **broken**, 593 of 2,021 | **broken**, 5 of 650,892 | held, 1,960 | **broken**, 8,032 of 175,606 |
| G9 | **broken**, 494 of 2,391 | held, 29,757 | held, 2,149 | **broken**, 518 of 5,659 |
| G10 | **broken**, 29 of 60 | **broken**, 3 of 12,714 | **broken**, 3 of 63 | held, 1,229 |
| G11 | **broken**, 8 of 27,547 | held, 1,182,275 | held, 28,576 | **broken**, 3 of 324,350 |
| G12 | **broken**, 596 of 2,028 | held, 889 | **broken**, 1 of 1,967 | **broken**, 3,510 of 49,458 |
| G13 | **broken**, 3 of 180 | held, 14,751 | held, 266 | held, 3,083 |
| G14 | **broken**, 6 of 82,569 | held, 5,196,383 | held, 88,890 | held, 1,500,271 |
| G15 | **broken**, 1 of 49,322 | held, 384,557 | held, 50,418 | **broken**, 325 of 139,551 |
| G16 | not exercised | held, 2,744 | not exercised | held, 1 |
| G17 | not exercised | held, 6,764 | not exercised | held, 1,323 |
| G18 | held, 203 | held, 51,830 | held, 210 | held, 7,847 |
| G19 | **broken**, 287 of 981 | **broken**, 7 of 41,255 | **broken**, 2 of 1,279 | **broken**, 6 of 13,855 |
| G20 | held, 16,283 | held, 101,060 | held, 17,647 | held, 8,072 |
| G21 | held, 1 | held, 26,806 | **broken**, 1 of 1 | held, 2,571 |
| G22 | held, 1,517 | held, 353,939 | held, 1,496 | not exercised |
| G23 | **broken**, 1 of 1 | held, 5 | held, 1 | not exercised |
| G24 | **broken**, 270 of 454 | held, 323 | held, 582 | not exercised |
| G25 | **broken**, 912 of 37,302 | held, 250,500 | held, 38,516 | held, 20,249 |
| G26 | **broken**, 3 of 36 | held, 78,717 | held, 27 | held, 7,378 |
| G27 | not exercised | held, 2 | not exercised | not exercised |
| D1 | **broken**, 2 of 13,553 | held, 1,102,372 | held, 14,382 | held, 385,585 |
| D2 | held, 102 | held, 103 | held, 104 | not exercised |
| D3 | not exercised | not exercised | not exercised | not exercised |
| D4 | **broken**, 1 of 1 | held, 1 | held, 1 | not exercised |
| D5 | held, 3 | held, 3 | held, 3 | not exercised |
| D6 | held, 174 | held, 10,800 | held, 260 | held, 3,969 |
| D7 | **broken**, 3 of 72,136 | held, 1,819,906 | held, 73,844 | held, 543,591 |
| D8 | held, 3 | held, 3 | held, 3 | not exercised |
| D9 | **broken**, 1 of 27,850 | held, 1,731,276 | held, 28,789 | held, 522,080 |
| D10 | held, 16,283 | held, 101,060 | held, 17,647 | held, 8,072 |
| D11 | held, 33,180 | held, 3,065,250 | held, 34,345 | held, 847,336 |
| D12 | **broken**, 912 of 37,302 | held, 250,500 | held, 38,516 | held, 20,249 |
| D13 | **broken**, 912 of 37,302 | held, 250,500 | held, 38,516 | held, 20,249 |
| D14 | **broken**, 3 of 36 | held, 78,717 | held, 27 | held, 7,378 |
| D15 | **broken**, 6 of 82,569 | held, 5,182,567 | held, 88,890 | held, 1,499,227 |
| D16 | held, 4 | held, 41 | held, 4 | held, 1 |
| D17 | not exercised | **broken**, 3 of 2,747 | **broken**, 3 of 3 | held, 1 |
| D18 | held, 42 | held, 41 | held, 41 | not exercised |
| D19 | not exercised | **broken**, 1 of 30,229 | not exercised | not exercised |
| D20 | not exercised | held, 135 | not exercised | not exercised |
| D21 | **broken**, 37 of 60 | held, 65 | held, 60 | not exercised |
| D22 | held, 4 | held, 4 | held, 4 | not exercised |
| D23 | **broken**, 4 of 4 | held, 6 | held, 4 | not exercised |
| D24 | **broken**, 4 of 7 | held, 4 | held, 7 | not exercised |
| D25 | **broken**, 3 of 3 | held, 40 | held, 3 | held, 5 |
| D26 | **broken**, 30 of 2,134 | held, 354,541 | held, 2,083 | not exercised |
| D27 | **broken**, 350 of 4,008 | held, 86,211 | held, 4,008 | held, 10,252 |
| D28 | not exercised | **broken**, 5 of 63,198 | not exercised | **broken**, 6 of 15,548 |
| D29 | **broken**, 596 of 2,027 | held, 994 | held, 1,966 | **broken**, 3,508 of 24,510 |
| D30 | not exercised | not exercised | not exercised | held, 304 |
| D31 | **broken**, 8 of 992 | held, 992 | held, 992 | not exercised |
| D32 | not exercised | not exercised | not exercised | not exercised |

## The malformed batch that got a 503

At `c61c1d0` the judge demanded a 400 for a malformed batch outside a flood, and http.md allowed a 503 from any node that was a second behind. So a failure of seed 51 could be blamed on either.
**The judge is right, and is unchanged.** G13 promises an error that says what to do, and "send it again" is not that for a batch that can never succeed.
`d96b85a` [mended the node](bugs.md#a-node-that-had-been-paused-refused-a-malformed-batch-with-a-503), and http.md now promises the 400 except in a flood, which is the judge's rule.
The scene `requests_that_waited` aims at it, but **does not fail on `c61c1d0`**, in any of three forms. Only the project's own test shows that fix.
