# The check from outside, with zones, notices and gathered calls

[`outside-check/`](../../outside-check) gained eight scenes, and [the list](promises.md) five promises (N18 to N22) and four prices (W13 to W16).
They were written from the documents, without reading the code of the ledger or the packages. To repeat everything:

```sh
sudo outside-check/check.py all /dev/shm/check --older PROGRAM   # a release build of 7ef9068b
```

**No money was lost or spent twice inside the fault model, no revoked token was served, and no hold closed early.** All eight new scenes held, and so did the upgrade from `7ef9068b`.

The program was a release build of `828568b8`, which lacks the fix of bug 177. Five runs and 97 scenes were each played once, with 2,397,071 requests and 620 faults.
One run and 88 scenes held. The check had 8 of 32 busy cores, with two scenes to a core in most groups, and its folders were in memory.
A drill of 1,000 nodes shared those cores with the last scenes, but it began after the faults that led to the breaches in the table.

## What broke

Six scenes fail as they did at 0.1.0, and are rows W10 to W12 of [the list](promises.md#what-has-been-weakened). Two of those lose a payment, beyond the fault model. These are the others:

| where | promises | what happened |
| --- | --- | --- |
| `holds_through_leaps`, `holds_through_leaps_of_callers_too` | N11 | 21 and 3 captures were paid after `expires_at` by the nodes' clocks, and after the lifetime that was asked for. Most were about 60 ms late, and one 2.8 s. All came in the 10 s after most clocks had first leapt by 30 s, one node before the others. The known issues say that such a hold lasts longer if its caller's clock is right, but promise 25 has no such exception, and the second scene's callers leap too. |
| `clone_beside_its_original` | D16, G25, D12, D13 | With every clock right, 22 entries were dated 85 to 95 ms ahead within 0.9 s, and one hold 78 ms at least. A node had just restarted in a partition, and one of its first passes took 89 ms. The known issues allow a round trip only to a leader whose own clock is wrong. The cause was not traced. |
| `hostility` | D30 | While all five nodes stuttered alike, 11 statuses called some of them slow. It held on `7d60095c`. The limits, fair shares and revocations held. |
| `backups` | G7, G8, G19, D28 | Three stalls took 1.01 to 1.15 s, and 18 of 46,575 calls missed the 2 s. One idle connection of a revoked token was closed after 2.49 s. The nodes logged waits for a core of up to 0.9 s meanwhile. It is not known whether they or other work filled the four cores. |
| `wide` | G25, D12, D13 | Four reads showed one hold up to 5.2 s after its time. It was opened 0.4 s before a power cut, after which its shard served within 4.9 s. That fits W6, for which the judge makes no allowance. |
| `round` | B5, B11, G5, G7 to G11, G15 | Bug 58 (W10), as in earlier checks. After a power cut a node came back on a copy from before two shards were made, and those waited 20 s for `trust`. All of these breaches lie in that wait. |

## What was not played

`upkeep` was stopped for lack of time, and has no verdict. `floods`, `tides` and `strain` were not begun. Nor were the seven scenes of costs, `dead_shards_payers_retry`, `dead_shards_payees_are_paid`, `slow_s3` and `throttled_s3`.
No new scene has been tried against a bug of the kind that it aims at. [The README](../../outside-check/README.md#what-it-cannot-show) says which parts of N20 to N22 they leave out.

## Mistakes of the check

The new scenes were each tried once while they were written, six of them on an earlier build. Those trials are not counted here. Three failed:

- `notices_in_a_merge` was given a build that had no `leave`.
- `python_gathers` recorded every answer of the package as a first attempt's, so the judge found 103 faults in the marking of replays. The packages' documents promise no such mark, and the scene now judges it only in its own retries.
- `tied_clocks` wanted the finding `clock_wrong`, where the documents give `clocks_tied`.

One older scene changed for that last reason: `one_of_two_clocks_ahead` wants `clocks_tied` in place of `clock_wrong`. No limit, seed or rate changed.

## Each promise

Of 100 promises, 72 held, 20 were broken and 8 were not exercised. One breach counts against every promise that its verdict bears on, so the counts overlap.
The breaches of B5, B11, G5 and G15 are refusals and delays, and not wrong answers.

| promise | verdict | checks | breaches |
| --- | --- | --- | --- |
| B1 | held | 1,934,575 |  |
| B2 | held | 2,193,478 |  |
| B3 | held | 2,617,677 |  |
| B4 | held | 4,010,050 |  |
| B5 | **broken** | 12,939 | 18 in `round` |
| B6 | held | 21,058 |  |
| B7 | held | 110 |  |
| B8 | held | 119 |  |
| B9 | held | 919,867 |  |
| B10 | held | 10 |  |
| B11 | **broken** | 1,949,960 | 116 in `round` |
| B12 | not exercised | 0 |  |
| B13 | not exercised | 0 |  |
| B14 | held | 91 |  |
| B15 | held | 11 |  |
| B16 | held | 5,942,588 |  |
| B17 | **broken** | 2,114 | 1 in `old_folders_that_nothing_outdates`, 1 in `trusted_old_copy` |
| B18 | **broken** | 1,934,164 | 1 in `old_folders_that_nothing_outdates`, 1 in `trusted_old_copy` |
| B19 | not exercised | 0 |  |
| G1 | held | 4,518,741 |  |
| G2 | held | 2,193,478 |  |
| G3 | held | 2,075,614 |  |
| G4 | held | 4,010,050 |  |
| G5 | **broken** | 12,939 | 18 in `round` |
| G6 | held | 911,593 |  |
| G7 | **broken** | 299,553 | 1,863 in `round`, 18 in `backups` |
| G8 | **broken** | 420,330 | 1,863 in `round`, 21 in `backups` |
| G9 | **broken** | 16,824 | 116 in `round` |
| G10 | **broken** | 9,141 | 3 in `round`, 3 in `power_cut_without_archive`, 31 in `clocks_behind_by_less_than_the_outage`, 6 in `old_copy_and_an_absent_node` |
| G11 | **broken** | 966,467 | 1 in `round`, 1 in `old_copy_and_an_absent_node` |
| G12 | held | 10,462 |  |
| G13 | held | 8,712 |  |
| G14 | held | 5,825,999 |  |
| G15 | **broken** | 628,221 | 396 in `round` |
| G16 | held | 2,383 |  |
| G17 | held | 5,283 |  |
| G18 | held | 43,900 |  |
| G19 | **broken** | 40,207 | 1 in `backups` |
| G20 | held | 152,110 |  |
| G21 | held | 33,474 |  |
| G22 | held | 321,233 |  |
| G23 | held | 8,290 |  |
| G24 | held | 561 |  |
| G25 | **broken** | 327,544 | 1 in `clone_beside_its_original`, 4 in `wide`, 1 in `holds_while_half_the_nodes_are_down` |
| G26 | held | 118,164 |  |
| G27 | held | 13 |  |
| D1 | held | 910,873 |  |
| D2 | held | 103 |  |
| D3 | not exercised | 0 |  |
| D4 | held | 1 |  |
| D5 | held | 3 |  |
| D6 | held | 7,151 |  |
| D7 | held | 3,035,411 |  |
| D8 | held | 45,349 |  |
| D9 | held | 2,783,159 |  |
| D10 | held | 152,104 |  |
| D11 | held | 2,126,930 |  |
| D12 | **broken** | 325,925 | 1 in `clone_beside_its_original`, 4 in `wide` |
| D13 | **broken** | 325,925 | 1 in `clone_beside_its_original`, 4 in `wide` |
| D14 | held | 118,164 |  |
| D15 | held | 5,810,359 |  |
| D16 | **broken** | 1,389,991 | 22 in `clone_beside_its_original` |
| D17 | **broken** | 2,786 | 3 in `power_cut_without_archive` |
| D18 | held | 533 |  |
| D19 | held | 6,685 |  |
| D20 | held | 1 |  |
| D21 | held | 66 |  |
| D22 | held | 4 |  |
| D23 | held | 12 |  |
| D24 | held | 14 |  |
| D25 | held | 32 |  |
| D26 | held | 321,790 |  |
| D27 | held | 47,722 |  |
| D28 | **broken** | 56,577 | 1 in `backups` |
| D29 | held | 10,556 |  |
| D30 | **broken** | 384 | 11 in `hostility` |
| D31 | held | 13,392 |  |
| D32 | held | 2 |  |
| N1 | held | 9,651 |  |
| N2 | held | 1,977 |  |
| N3 | held | 157 |  |
| N4 | held | 45 |  |
| N5 | held | 158 |  |
| N6 | held | 137 |  |
| N7 | held | 589 |  |
| N8 | held | 10 |  |
| N9 | held | 120 |  |
| N10 | held | 1,612 |  |
| N11 | **broken** | 2,829 | 3 in `holds_through_leaps_of_callers_too`, 21 in `holds_through_leaps` |
| N12 | not exercised | 0 |  |
| N13 | held | 61 |  |
| N14 | not exercised | 0 |  |
| N15 | held | 2 |  |
| N16 | not exercised | 0 |  |
| N17 | not exercised | 0 |  |
| N18 | held | 550 |  |
| N19 | held | 2,366 |  |
| N20 | held | 411 |  |
| N21 | held | 787 |  |
| N22 | held | 24,802 |  |
