# The check from outside, with rules, rotation and reboots

[`outside-check/`](../../outside-check) gained 16 scenes, and [the list](promises.md) 14 promises (N38 to N51).
They were written from the documents, without reading the code of the ledger or the packages. To repeat everything:

```sh
sudo outside-check/check.py all /dev/shm/check --older PROGRAM   # a release build of 7ef9068b
```

**Inside the fault model, the check saw no data lost and no wrong answer.** It found one new bug, [264](../bugs/264-four-voters-in-three-zones.md), which stopped every shard.

The program was a release build of `7dc9c11f`. All nine runs and the 142 scenes of that time were played once, with 5,523,555 recorded requests and 983 faults. The floods sent 81 million transfers more, which are only counted.
Seven runs and 134 scenes held, among them the upgrade from `7ef9068b` and every scene of rules, rotation, reboots and salvage.
It was played in six parts with `--only`, on 16 cores in 28 minutes. The runs had 4 to 8 cores each, most scenes half a core, and the folders were in memory.

**Only a part was repeated with the fix of bug 264** (`9edee44e`): 19 scenes, with all those of notices, zones and members. All held, with 168,622 requests and 133 faults.
So did the runs `upgrade`, `wide` and `upkeep`, with 813,866 requests and 53 faults.
The tables below are of `7dc9c11f` alone.

## What broke

Six scenes fail as they did at 0.1.0, and are rows W10 to W12 of [the list](promises.md#what-has-been-weakened). Two of those lose a payment, beyond the fault model. These are the others:

| where | promises | kind | what happened |
| --- | --- | --- | --- |
| `three_replicas_to_five_and_back` | N21 | a wait with no end of its own | Three replicas were ordered 0.16 s after a zone had died with two of five voters. Each leader demoted a live voter, and no shard served until the zone returned, 4 s later. That is bug 264. What its fix leaves is W17. |
| `backups` | G25, D12, D13 | a wait | Six reads showed one hold up to 4.1 s after its time. It was opened 0.19 s before a power cut. That fits W6 and bug 260, for which the judge makes no allowance. |
| `round` | G7, G8 | a wait | One read of 130,371 calls took 2.15 s. A pause had ended 1.5 s before, and its shard merged and split meanwhile. Other shards' reads took up to 2.1 s too, and every node logged waits for a core. The cause was traced no further. |
| `refunds_all_at_once` | G12, G21 | a wait | 106,736 of 150,000 refunds were paid in the scene's 45 s, and the rest were told to try again. It shared its three cores with other scenes. For comparison it was played on two cores of its own, where this build and one from before the rules both paid all. The breach stays counted. |

## Scenes that have caught a real bug

| scene | fails on | with | holds on |
| --- | --- | --- | --- |
| `salvage_while_clocks_are_ahead` | a build with bug 233 | a late window, and 1,635 breaches of N30 | `7dc9c11f` |
| `salvage_after_the_dates_stepped_back` | the same | a late window, and 1,526 | `7dc9c11f` |
| `holds_while_clocks_step_to_and_fro` | a build with bug 263 | 30 of 100 overdue captures paid | `7dc9c11f` |
| `fewer_replicas_as_a_zone_dies` | `7dc9c11f`, with bug 264 | 49 of 1,089 calls failed, throughout one zone's absence | `9edee44e` |

Each was written after its bug was known. The last is not in the counts below. The judge of rules also catches nine doctored records.

## What was not tried

- No power cut was aimed at a [fast log](../../docs/internals/storage.md), whose segments are only allocated and whose checkpoints are put off.
- No zone was lost while a group had four voters (W17).
- Rules went only over HTTP, alone and in batches. They did not go through the packages or the command line, nor to a cluster in format 3. Their rows in the archive were not read.
- The rebooted nodes had three replicas and about 5,000 accounts. None missed 64 MiB of log, or had a folder from another history.
- No rotation used an authority of the operator's own, or was interrupted within a step. The check's callers go on trusting the old authority.
- The feed was not read in the salvages with wrong clocks.
- The upgrade's callers use HTTP, and not the libraries or packages of `7ef9068b`.

[The README](../../outside-check/README.md#what-it-cannot-show) has the older gaps.

## Changes and mistakes of the check

One older judgement changed. The retry of a rebuilt payment with fees or a hold was allowed to conflict. As the guide now says, it must conflict if a payee's credit was lost, and must otherwise be a replay.
Nobody but its author has read that change. No limit, seed or rate of an older scene or run changed.

The new scenes were tried on earlier builds while they were written. Those trials are not counted. These were wrong:

| scene | mistake |
| --- | --- |
| both rotations | They looked for a node's name in `status`, which names none while all is well. |
| the salvages of rules | Five of six merchants were on the healthy shard, and no refund was rebuilt. The merchants are spread over the keys since. |

## Each promise

Of 129 promises, 109 held, 13 were broken and 7 were not exercised. One breach counts against every promise that its verdict bears on, so the counts overlap.
That of G21 is a delay, and not a wrong refund.

| promise | verdict | checks | breaches |
| --- | --- | --- | --- |
| B1 | held | 4,923,998 |  |
| B2 | held | 5,674,016 |  |
| B3 | held | 5,883,437 |  |
| B4 | held | 10,301,804 |  |
| B5 | held | 61,060 |  |
| B6 | held | 44,723 |  |
| B7 | held | 971 |  |
| B8 | held | 3,158 |  |
| B9 | held | 2,459,423 |  |
| B10 | held | 26 |  |
| B11 | held | 4,946,065 |  |
| B12 | not exercised | 0 |  |
| B13 | not exercised | 0 |  |
| B14 | held | 94 |  |
| B15 | held | 11 |  |
| B16 | held | 15,223,722 |  |
| B17 | **broken** | 2,233 | 1 in `old_folders_that_nothing_outdates`, 1 in `trusted_old_copy` |
| B18 | **broken** | 4,923,589 | 1 in `old_folders_that_nothing_outdates`, 1 in `trusted_old_copy` |
| B19 | not exercised | 0 |  |
| G1 | held | 11,546,338 |  |
| G2 | held | 5,708,636 |  |
| G3 | held | 5,103,369 |  |
| G4 | held | 10,305,817 |  |
| G5 | held | 61,063 |  |
| G6 | held | 2,449,859 |  |
| G7 | **broken** | 776,727 | 1 in `round` |
| G8 | **broken** | 1,133,737 | 1 in `round` |
| G9 | held | 26,588 |  |
| G10 | **broken** | 15,573 | 3 in `power_cut_without_archive`, 31 in `clocks_behind_by_less_than_the_outage`, 6 in `old_copy_and_an_absent_node` |
| G11 | **broken** | 2,407,383 | 1 in `old_copy_and_an_absent_node` |
| G12 | **broken** | 332,520 | 1 in `refunds_all_at_once` |
| G13 | held | 33,513 |  |
| G14 | held | 14,880,678 |  |
| G15 | held | 941,744 |  |
| G16 | held | 3,803 |  |
| G17 | held | 15,867 |  |
| G18 | held | 88,368 |  |
| G19 | held | 90,428 |  |
| G20 | held | 184,004 |  |
| G21 | **broken** | 45,653 | 1 in `refunds_all_at_once` |
| G22 | held | 322,905 |  |
| G23 | held | 9,580 |  |
| G24 | held | 635 |  |
| G25 | **broken** | 379,338 | 1 in `holds_while_half_the_nodes_are_down`, 6 in `backups` |
| G26 | held | 137,256 |  |
| G27 | held | 13 |  |
| D1 | held | 2,449,139 |  |
| D2 | held | 103 |  |
| D3 | held | 16 |  |
| D4 | held | 1 |  |
| D5 | held | 3 |  |
| D6 | held | 20,865 |  |
| D7 | held | 6,718,692 |  |
| D8 | held | 69,637 |  |
| D9 | held | 6,900,349 |  |
| D10 | held | 183,998 |  |
| D11 | held | 5,543,460 |  |
| D12 | **broken** | 377,117 | 6 in `backups` |
| D13 | **broken** | 377,117 | 6 in `backups` |
| D14 | held | 137,256 |  |
| D15 | held | 14,862,603 |  |
| D16 | held | 3,835,730 |  |
| D17 | **broken** | 2,752 | 3 in `power_cut_without_archive` |
| D18 | held | 586 |  |
| D19 | held | 18,748 |  |
| D20 | held | 101 |  |
| D21 | held | 71 |  |
| D22 | held | 4 |  |
| D23 | held | 14 |  |
| D24 | held | 14 |  |
| D25 | held | 45 |  |
| D26 | held | 322,876 |  |
| D27 | held | 67,370 |  |
| D28 | held | 109,115 |  |
| D29 | held | 13,821 |  |
| D30 | held | 385 |  |
| D31 | held | 13,392 |  |
| D32 | held | 2 |  |
| N1 | held | 11,235 |  |
| N2 | held | 2,271 |  |
| N3 | held | 157 |  |
| N4 | held | 45 |  |
| N5 | held | 272 |  |
| N6 | held | 168 |  |
| N7 | held | 632 |  |
| N8 | held | 10 |  |
| N9 | held | 121 |  |
| N10 | held | 2,214 |  |
| N11 | held | 3,246 |  |
| N12 | held | 1,462 |  |
| N13 | held | 61 |  |
| N14 | not exercised | 0 |  |
| N15 | held | 2 |  |
| N16 | not exercised | 0 |  |
| N17 | not exercised | 0 |  |
| N18 | held | 493 |  |
| N19 | held | 2,073 |  |
| N20 | held | 424 |  |
| N21 | **broken** | 730 | 44 in `three_replicas_to_five_and_back` |
| N22 | held | 24,802 |  |
| N23 | held | 1,685,046 |  |
| N24 | held | 1,432,624 |  |
| N25 | held | 1,669,400 |  |
| N26 | held | 17,254 |  |
| N27 | held | 102 |  |
| N28 | held | 148 |  |
| N29 | held | 24 |  |
| N30 | held | 62,350 |  |
| N31 | held | 194,750 |  |
| N32 | held | 40,901 |  |
| N33 | held | 15 |  |
| N34 | held | 604 |  |
| N35 | held | 42,411 |  |
| N36 | held | 10,203 |  |
| N37 | not exercised | 0 |  |
| N38 | held | 4,545 |  |
| N39 | held | 12,596 |  |
| N40 | held | 14,835 |  |
| N41 | held | 5,224 |  |
| N42 | held | 21,272 |  |
| N43 | held | 106,474 |  |
| N44 | held | 2,428 |  |
| N45 | held | 1,273 |  |
| N46 | held | 43 |  |
| N47 | held | 21 |  |
| N48 | held | 101 |  |
| N49 | held | 126 |  |
| N50 | held | 17 |  |
| N51 | held | 8 |  |
