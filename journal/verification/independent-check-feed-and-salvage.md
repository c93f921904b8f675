# The check from outside, with the change feed and salvage

[`outside-check/`](../../outside-check) gained 19 scenes, and [the list](promises.md) 15 promises (N23 to N37).
They were written from the documents, without reading the code of the ledger or the packages. To repeat everything:

```sh
sudo outside-check/check.py all /dev/shm/check --older PROGRAM   # a release build of 7ef9068b
```

**The check saw no money lost or spent twice inside the fault model, no revoked token served, and no hold closed early.**
All 19 new scenes held. So did the upgrade from `7ef9068b`, and `floods`, `tides`, `strain` and `upkeep`, which [the last check](independent-check-zones.md) had left out.

The program was a release build of `a7d0b679`. All nine runs and 127 scenes were played, with 5,307,971 recorded requests and 849 faults. The floods sent 72 million transfers more, which are counted and not recorded singly.
Seven runs and 120 scenes held. The runs had 4 to 8 cores each, most scenes half a core, and the folders were in memory.

**That build lacks the fixes of bugs 230 to 233 and 240.** The first four are in salvage. The scenes here met none of them, so N24 and N30 held on a build that could break them.

A part was then repeated on `edd81d74`, which has those fixes: the 19 new scenes, the upgrade from `7ef9068b`, the run `backups`, and seven older scenes of the archive, restores, upgrades and holds.
**All 28 held,** with 680,491 requests and 218 faults. The tables below are of `a7d0b679` alone.

## What broke

Six scenes fail as they did at 0.1.0, and are rows W10 to W12 of [the list](promises.md#what-has-been-weakened). Two of those lose a payment, beyond the fault model. These are the others:

| where | promises | what happened |
| --- | --- | --- |
| `round` | B5, B11, G5, G7 to G11, G15 | After a power cut a node came back on an old copy, and a shard that was 3 s old at the cut waited 20 s for `trust`. That fits bug 58 (W10), as in earlier checks. All breaches but the next lie in that wait. |
| `round` | G7, G8 | One read of 138,160 calls took 2.33 s. An empty node had started 0.7 s before, and the account's shard was being repaired and split. Some other calls were as slow. The cause was not traced. |
| `wide` | G25, D12, D13 | Five reads showed one hold up to 4.9 s after its time. It was opened 0.14 s before a power cut, after which its shard served within 5.3 s. That fits W6, for which the judge makes no allowance. |
| `terms_in_batches` | G14, D18 | The scene was out of date: see [below](#mistakes-of-the-check). |

Both scenes of holds through leaps, `clone_beside_its_original`, `hostility` and `backups` failed in the last check, and held in this one.

An earlier build was also upgraded from `7ef9068b`, on two shared cores at a load average of about 50. Its money was right. But 40 calls missed the 2 s, 7 connections of revoked tokens were closed late, and one SIGTERM took 3.05 s. That run is not counted here.

## What was not tried

- No salvage needed the loss account, so its advances are untested. The counted salvages rebuilt 24 payments.
- No salvage met wrong clocks, a second currency, missing history, or a lost node that serves on without the fence. None aimed at a deposed leader's tail.
- In `salvage_of_a_merges_giver` the merge ended without the two lost nodes, so two of the taker's were lost as well. A giver that stays sealed was salvaged only in a trial on an earlier build, which held.
- The feed was not read under wrong clocks, from S3, or through the packages, and its cost (N37) was not measured.
- The upgrade's callers use HTTP, and not the libraries or packages of `7ef9068b`.
- The judges of the feed and of salvage catch eight doctored records. No new scene has been seen to catch a real bug.

[The README](../../outside-check/README.md#what-it-cannot-show) has the older gaps.

## Mistakes of the check

One older scene changed. `terms_in_batches` took every row of the archive whose kind it did not know for a key's outcome, and format 4 [adds six kinds](../../docs/guides/analytics.md). No outcome was missing.
It now compares outcomes as strictly as before without those kinds, and makes three claims about them. It held when played once more, and both plays are counted. Nobody but its author has read that change. No limit, seed or rate changed.

The new scenes were tried on an earlier build while they were written. Those trials are not counted. These were wrong:

| scene | mistake |
| --- | --- |
| `salvage_of_two_replicas` | It lost its nodes 14 s apart, since a refusal takes that long, and the shard had repaired itself. |
| `salvage_of_a_merges_taker` | It used a token where the guide asks for the nodes' secret. |
| `salvage_of_the_first_shard` | Its interruption came after the command had ended. |
| `one_clock_just_over_a_second_off` | It wanted `clock_wrong`, which status gives only beyond 5 s. |
| the three salvages in a handoff | They missed the seal. Two still could not be staged on `a7d0b679`, gave no verdict, and were mended and played again. |

The seven salvages also held with `--seed 2`, and rebuilt 48 payments. That is not counted either.

## Each promise

Of 115 promises, 91 held, 17 were broken and 7 were not exercised. One breach counts against every promise that its verdict bears on, so the counts overlap.
The breaches of B5, B11, G5 and G15 are refusals and delays, and not wrong answers. That of G14 and D18 is the check's own mistake.

| promise | verdict | checks | breaches |
| --- | --- | --- | --- |
| B1 | held | 4,899,955 |  |
| B2 | held | 5,662,374 |  |
| B3 | held | 5,839,058 |  |
| B4 | held | 10,303,770 |  |
| B5 | **broken** | 59,195 | 18 in `round` |
| B6 | held | 41,374 |  |
| B7 | held | 1,017 |  |
| B8 | held | 3,163 |  |
| B9 | held | 2,471,997 |  |
| B10 | held | 26 |  |
| B11 | **broken** | 4,921,647 | 54 in `round` |
| B12 | not exercised | 0 |  |
| B13 | not exercised | 0 |  |
| B14 | held | 87 |  |
| B15 | held | 11 |  |
| B16 | held | 15,201,676 |  |
| B17 | **broken** | 2,187 | 1 in `old_folders_that_nothing_outdates`, 1 in `trusted_old_copy` |
| B18 | **broken** | 4,899,517 | 1 in `old_folders_that_nothing_outdates`, 1 in `trusted_old_copy` |
| B19 | not exercised | 0 |  |
| G1 | held | 11,503,028 |  |
| G2 | held | 5,662,374 |  |
| G3 | held | 5,032,901 |  |
| G4 | held | 10,303,770 |  |
| G5 | **broken** | 59,195 | 18 in `round` |
| G6 | held | 2,463,256 |  |
| G7 | **broken** | 762,488 | 1,000 in `round` |
| G8 | **broken** | 1,127,951 | 1,000 in `round` |
| G9 | **broken** | 26,187 | 54 in `round` |
| G10 | **broken** | 16,926 | 31 in `clocks_behind_by_less_than_the_outage`, 6 in `old_copy_and_an_absent_node`, 3 in `power_cut_without_archive`, 2 in `round` |
| G11 | **broken** | 2,390,898 | 1 in `old_copy_and_an_absent_node`, 1 in `round` |
| G12 | held | 332,320 |  |
| G13 | held | 33,524 |  |
| G14 | **broken** | 14,775,261 | 1 in `terms_in_batches` |
| G15 | **broken** | 921,480 | 262 in `round` |
| G16 | held | 4,381 |  |
| G17 | held | 15,696 |  |
| G18 | held | 88,282 |  |
| G19 | held | 90,163 |  |
| G20 | held | 177,599 |  |
| G21 | held | 39,311 |  |
| G22 | held | 299,609 |  |
| G23 | held | 8,757 |  |
| G24 | held | 649 |  |
| G25 | **broken** | 375,262 | 1 in `holds_while_half_the_nodes_are_down`, 5 in `wide` |
| G26 | held | 136,813 |  |
| G27 | held | 13 |  |
| D1 | held | 2,462,536 |  |
| D2 | held | 104 |  |
| D3 | held | 16 |  |
| D4 | held | 1 |  |
| D5 | held | 3 |  |
| D6 | held | 20,943 |  |
| D7 | held | 6,625,260 |  |
| D8 | held | 68,479 |  |
| D9 | held | 6,876,780 |  |
| D10 | held | 177,593 |  |
| D11 | held | 5,482,281 |  |
| D12 | **broken** | 373,267 | 5 in `wide` |
| D13 | **broken** | 373,267 | 5 in `wide` |
| D14 | held | 136,813 |  |
| D15 | held | 14,756,986 |  |
| D16 | held | 3,807,742 |  |
| D17 | **broken** | 3,356 | 3 in `power_cut_without_archive` |
| D18 | **broken** | 556 | 1 in `terms_in_batches` |
| D19 | held | 17,364 |  |
| D20 | held | 113 |  |
| D21 | held | 71 |  |
| D22 | held | 4 |  |
| D23 | held | 14 |  |
| D24 | held | 14 |  |
| D25 | held | 45 |  |
| D26 | held | 299,570 |  |
| D27 | held | 65,951 |  |
| D28 | held | 109,083 |  |
| D29 | held | 12,543 |  |
| D30 | held | 385 |  |
| D31 | held | 13,392 |  |
| D32 | held | 2 |  |
| N1 | held | 11,116 |  |
| N2 | held | 2,975 |  |
| N3 | held | 157 |  |
| N4 | held | 45 |  |
| N5 | held | 189 |  |
| N6 | held | 168 |  |
| N7 | held | 601 |  |
| N8 | held | 10 |  |
| N9 | held | 121 |  |
| N10 | held | 1,988 |  |
| N11 | held | 3,098 |  |
| N12 | held | 1,436 |  |
| N13 | held | 61 |  |
| N14 | not exercised | 0 |  |
| N15 | held | 2 |  |
| N16 | not exercised | 0 |  |
| N17 | not exercised | 0 |  |
| N18 | held | 522 |  |
| N19 | held | 2,115 |  |
| N20 | held | 396 |  |
| N21 | held | 793 |  |
| N22 | held | 24,802 |  |
| N23 | held | 1,657,512 |  |
| N24 | held | 1,408,525 |  |
| N25 | held | 1,626,045 |  |
| N26 | held | 17,439 |  |
| N27 | held | 102 |  |
| N28 | held | 148 |  |
| N29 | held | 24 |  |
| N30 | held | 44,672 |  |
| N31 | held | 111,713 |  |
| N32 | held | 28,848 |  |
| N33 | held | 11 |  |
| N34 | held | 604 |  |
| N35 | held | 56,151 |  |
| N36 | held | 9,868 |  |
| N37 | not exercised | 0 |  |
