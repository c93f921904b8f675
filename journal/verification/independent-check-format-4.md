# The check from outside, on format 4

[`outside-check/`](../../outside-check) was brought up to format 4 from the documents and the program's messages, without reading the ledger's code or its tests.
It has 25 more scenes, and [the list](promises.md) has 17 more promises. To repeat everything:

```sh
sudo outside-check/check.py all /dev/shm/check --older PROGRAM   # a release build of 7ef9068b
```

**No money was lost or spent twice inside the fault model, and no hold closed early.** What is new and broken is that holds close late.

The ledger changed while this ran, so **no one commit has had the whole check**. The check had 4 to 11 of 32 busy cores, and its folders were in memory.

| commit | what | requests | faults |
| --- | --- | --- | --- |
| `63d0e619` | every scene but `holds_through_leaps_of_callers_too`; `round`, `wide`, `upkeep`, `backups`, `strain` and `upgrade` | 3,158,214 | 630 |
| `8affd92e`, with further fixes of leases and lost disks | 26 scenes, most of them new. All held but four of holds | 253,190 | 127 |
| `7d60095c`, with the fixes of bugs 170 to 173 | seven scenes of clocks; `tides`, `hostility`, `backups` and `upgrade` | 1,701,131 | 149 |

## What broke

The scenes of bugs 54 and 71 hold. Those of bugs 5, 17, 33, 52, 55 and 58 fail as they did at 0.1.0, and are rows W10 to W12 of [the list](promises.md#what-has-been-weakened).

| where | promises | what happened |
| --- | --- | --- |
| `round`, on `63d0e619` | G25, D12, D13 | With every clock right, 15 reads showed a hold that should have closed. One that was opened 1.1 s before a power cut was open 12.6 s after its time. One that was opened while one node of five was down was open 3.3 s after it. Five of the reads followed the wait below. The run was not played on later code. |
| `round`, on `63d0e619` | B5, B11, G5, G7 to G11, G15 | Bug 58 by chance, as in earlier checks: a shard waited 20 s for `trust`. All of these breaches lie in that wait. |
| `backups`, on `63d0e619` | G25, D12, D13 | Eight reads showed a hold up to 7.5 s after its time. It was opened while all clocks were behind, just before a power cut. Another hold was dated 52 ms late. |
| `holds_through_restarts` | N11 | With every clock right, 50 ms after `expires_at`, a payment was rejected or a capture paid: 7 times in 731 on `63d0e619`, and 4 in 719 on `8affd92e`, where two reads also broke G25. It held on `7d60095c`. |
| `one_clock_at_restarts` | D16, G25, D12, D13 | Entries and holds were dated up to 85 ms late on `63d0e619`, and 130 ms on `8affd92e`. It had held at 0.1.0, and held on `7d60095c`. |
| `holds_through_leaps` | N11 | After most nodes' clocks leap, a new hold lasts its lifetime plus the leap: one of a few seconds kept its payer waiting for 122. Captures were paid after `expires_at` by the nodes' clocks, 342 on `63d0e619` and 319 on `8affd92e`. Those of the first were all before it by the callers' clock, and the promise does not say whose clock counts. It was not played on later code. |
| `holds_through_leaps_of_callers_too` | N11 | 135 of 766 calls broke it on `8affd92e`. On `7d60095c` one capture was paid, of 761 calls, about 50 ms after the hold's time. |
| `upkeep`, on `63d0e619` | G7, G8 | Nine of 102,985 calls missed the 2 s, 16 s into the hang of a disk. The six that were read were answered within 2.6 s, all at one node. A scene shared one of its four cores. It was not traced. |
| `dead_shards_payees_are_paid`, on `63d0e619` | B8, G9 | Of 1,157 calls, 15 were shed or took over 2 s. Four other scenes had been started on its cores by mistake. It was not played again. |
| `hostility`, on `7d60095c` | G7, G8, G12, D29 | 36 of 47,610 calls missed the 2 s. Those that were read met a weak token's pipelined requests. The run had four cores, and asks for six. It was not traced. |
| `tides`, on `7d60095c` | G12 | 1,187 of 28,811 checks failed. Those that were read were of a flood's batch that got no answer in 10 s. That fits bug 43, as in earlier checks. |
| `backups`, on `7d60095c` | G7, G8 | 27 of 58,874 calls failed or missed the 2 s. The run had three cores, and asks for four. It was not traced. No hold was late. |

`floods` was stopped for lack of time, after 11 of its 14 floods, and has no verdict.

## Mistakes of the check

- **A first trial of 21 new scenes was starved.** It put 16 scenes and a run on four cores, on `2ca7c750`, and the recorder's own timers were seconds late. The run was stopped, one scene could not be staged, and four missed a time limit or got only silence for some old keys.
  Each held on `63d0e619`, with its limits unchanged. In that trial `revocation_and_cut_off_nodes` rightly showed bug 18, whose fix was not in yet. No other new scene has been tried against the bug that it aims at.
- **The four scenes of a replacement did not try the lease at first.** They shut the old nodes out of the fence, but not out of the archive, where a restore leaves a notice too. So those nodes rightly stopped,
  which the table counts as three breaches of G13. The scenes now shut them out of both, and have no verdict if an old node stops. All four then held.
- **The books were once read too early.** In the first play of `holds_through_leaps_of_callers_too`, on an unlanded build of the fixes of bugs 170 to 173, some payments waited for late holds until after the last reads, and the judge found six balances wrong.
  The credits that it missed are those of two payments that were first paid after those reads. The scenes of leaps now wait for every outcome first. That play also paid one capture 60 ms late, of a hold that was opened as the clocks leapt.

## What changed in the older scenes

No limit, seed or rate changed. Three things are asked differently:

- `what_a_dead_shard_leaves` wants 200 from `/servez`, and 503 from `/readyz`, where it wanted 200 from `/readyz`.
- The 1,500 refills of `refills_all_at_once` name one version, so most are refused. That is less work for the ledger than before.
- The scenes that reboot without the archive keep the fence apart, so that no lack of a lease hides a wrong answer.

## Each promise

The figures are checks. One breach counts against every promise that its verdict bears on, so the counts overlap.

| promise | on `63d0e619`: 68 held, 19 broken, 8 not exercised | on `7d60095c`: 58 held, 5 broken, 32 not exercised |
| --- | --- | --- |
| B1 | held, 2,556,897 | held, 1,780,070 |
| B2 | held, 2,910,434 | held, 2,024,594 |
| B3 | held, 3,289,470 | held, 2,034,417 |
| B4 | held, 5,285,763 | held, 3,609,974 |
| B5 | **broken**, 18 of 15,618 | held, 35,225 |
| B6 | held, 34,159 | held, 23,037 |
| B7 | held, 1,069 | not exercised |
| B8 | **broken**, 15 of 3,309 | not exercised |
| B9 | held, 1,224,287 | held, 992,820 |
| B10 | held, 10 | held, 16 |
| B11 | **broken**, 190 of 2,576,832 | held, 1,789,885 |
| B12 | not exercised | not exercised |
| B13 | not exercised | not exercised |
| B14 | held, 88 | not exercised |
| B15 | held, 11 | not exercised |
| B16 | held, 7,840,625 | held, 5,390,044 |
| B17 | **broken**, 2 of 2,088 | not exercised |
| B18 | **broken**, 2 of 2,556,482 | held, 1,780,070 |
| B19 | not exercised | not exercised |
| G1 | held, 5,959,538 | held, 4,096,206 |
| G2 | held, 2,910,434 | held, 2,024,594 |
| G3 | held, 2,737,772 | held, 1,816,544 |
| G4 | held, 5,285,763 | held, 3,609,974 |
| G5 | **broken**, 18 of 15,618 | held, 35,225 |
| G6 | held, 1,210,660 | held, 992,820 |
| G7 | **broken**, 4,026 of 406,849 | **broken**, 63 of 401,208 |
| G8 | **broken**, 4,026 of 544,388 | **broken**, 63 of 555,403 |
| G9 | **broken**, 205 of 24,562 | held, 9,815 |
| G10 | **broken**, 45 of 9,116 | held, 5,501 |
| G11 | **broken**, 2 of 1,282,018 | held, 873,438 |
| G12 | held, 28,832 | **broken**, 1,211 of 43,849 |
| G13 | **broken**, 3 of 13,826 | held, 12,349 |
| G14 | held, 7,748,748 | held, 5,443,181 |
| G15 | **broken**, 822 of 648,481 | held, 257,236 |
| G16 | held, 3,832 | held, 715 |
| G17 | held, 7,028 | held, 6,022 |
| G18 | held, 53,514 | held, 30,475 |
| G19 | held, 49,438 | held, 31,107 |
| G20 | held, 160,936 | held, 24,588 |
| G21 | held, 36,244 | held, 6,082 |
| G22 | held, 349,549 | held, 383,698 |
| G23 | held, 13,652 | held, 4 |
| G24 | held, 541 | held, 3 |
| G25 | **broken**, 41 of 339,383 | held, 69,930 |
| G26 | held, 121,982 | held, 22,711 |
| G27 | held, 13 | held, 2 |
| D1 | held, 1,209,940 | held, 992,820 |
| D2 | held, 103 | not exercised |
| D3 | not exercised | held, 16 |
| D4 | held, 1 | not exercised |
| D5 | held, 3 | not exercised |
| D6 | held, 10,097 | held, 8,662 |
| D7 | held, 3,822,162 | held, 2,260,913 |
| D8 | held, 47,981 | held, 23,905 |
| D9 | held, 3,770,972 | held, 2,560,622 |
| D10 | held, 160,930 | held, 24,588 |
| D11 | held, 3,061,741 | held, 2,113,386 |
| D12 | **broken**, 40 of 337,859 | held, 68,302 |
| D13 | **broken**, 40 of 337,859 | held, 68,302 |
| D14 | held, 121,982 | held, 22,711 |
| D15 | held, 7,731,430 | held, 5,440,274 |
| D16 | **broken**, 10 of 1,898,931 | held, 1,235,940 |
| D17 | **broken**, 3 of 2,808 | held, 715 |
| D18 | held, 783 | not exercised |
| D19 | held, 24,605 | held, 9,781 |
| D20 | held, 145 | not exercised |
| D21 | held, 71 | not exercised |
| D22 | held, 4 | not exercised |
| D23 | held, 14 | not exercised |
| D24 | held, 14 | not exercised |
| D25 | held, 37 | held, 20 |
| D26 | held, 350,116 | held, 383,698 |
| D27 | held, 62,869 | held, 22,594 |
| D28 | held, 67,668 | held, 36,777 |
| D29 | held, 1,866 | **broken**, 24 of 15,123 |
| D30 | not exercised | held, 359 |
| D31 | held, 992 | not exercised |
| D32 | held, 2 | not exercised |
| N1 | held, 18,453 | not exercised |
| N2 | held, 5,418 | not exercised |
| N3 | held, 157 | not exercised |
| N4 | held, 45 | not exercised |
| N5 | held, 181 | held, 20 |
| N6 | held, 160 | held, 20 |
| N7 | held, 587 | not exercised |
| N8 | held, 10 | not exercised |
| N9 | held, 240 | not exercised |
| N10 | held, 1,517 | held, 1,628 |
| N11 | **broken**, 349 of 2,354 | **broken**, 1 of 2,303 |
| N12 | held, 1,435 | not exercised |
| N13 | held, 61 | not exercised |
| N14 | not exercised | not exercised |
| N15 | held, 2 | not exercised |
| N16 | not exercised | not exercised |
| N17 | not exercised | not exercised |
