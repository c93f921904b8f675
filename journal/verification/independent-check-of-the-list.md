# The check from outside, against the list of promises

[promises.md](promises.md) is the fixed list: what the brief and the documents promised at `c61c1d0`. It is not changed when a document is.
[`outside-check/`](../../outside-check) was written from the documents and the reports of the known bugs, by people who wrote none of the ledger's code.
[The first round](independent-check.md) has the method. To repeat everything:

```sh
cargo build --release
sudo outside-check/check.py all /dev/shm/check --older PROGRAM   # a release build of c61c1d0, to upgrade from
```

On ten cores that took 41 minutes with 65 scenes, and ten short ones have been added since. The longest run takes 12.

**Up to `b1216dc7` no run or scene found money lost or doubled, or a wrong balance.** [The latest check](#on-30d53e97-with-a-stricter-judge) also stages two known issues that do lose a payment. Two kinds of answer were wrong: [bug 71](../bugs/71-future-keys-are-paid-after-a-restart.md) and [bug 73](../bugs/73-a-first-opening-gets-200.md).

The check had ten of 32 cores to itself, while the others were busy. Its folders were in memory, since syncs on the shared disk took up to 0.8 s. So these runs say nothing of slow syncs that the check did not cause.

## The whole check

| commit | what | requests | faults | result |
| --- | --- | --- | --- | --- |
| `b542a5d6` | 9 runs and 41 scenes | 4,314,396 | 294 | 47 held, and 3 did not |
| `1b2a7902` | `hostility` and 65 scenes | 638,747 | 315 | 62 held, and 4 did not |

The fixes of what those found, and of what their second readers found, were then checked:

| commit | what | requests | faults | result |
| --- | --- | --- | --- | --- |
| `02894e7c` | `round`, `wide`, `upkeep`, `backups`, `upgrade`, `tides` and the scene of bug 74 | 2,828,925 | 123 | 6 held. `tides` broke G12 881 times, as it had for bug 43 |
| `b1216dc7` | `round`, `hostility`, `upgrade` and 65 scenes | 1,480,712 | 351 | 67 held. `power_cut_without_archive` is bug 52 |

`floods` and `strain` were not among those. The only change to the ledger after `b1216dc7` is the fix of bug 76.

| commit | where | promises | what happened |
| --- | --- | --- | --- |
| both | `power_cut_without_archive` | G10, D17 | [Bug 52](../bugs/52-a-power-cut-needs-the-archive.md). |
| `b542a5d6` | `tides` | G12 | [Bug 43](../bugs/43-a-flood-outlasts-a-seal.md). In a flood that saturated its six cores, with one node killed, 38 batches waited 10 to 14 s. Some refusals took 9 s while later ones at the same node took 0.5, so new connections probably wait behind open ones. |
| `b542a5d6` | `hostility` | G7, G8, G12, D29 | [Bug 37](../bugs/37-other-limits-of-time.md). All 59 late calls were at the node that was taking 3,000 handshakes. It held on `1b2a7902`, after that fix. |
| `1b2a7902` | `future_keys_after_a_restart` | D16 | What is left of bug 71: after a power cut with the clocks behind, all 120 keys of next month were paid. After one node's restart none was. |
| `1b2a7902` | `what_a_dead_shard_leaves` | D8 | Bug 73. The shard did serve, but the scene's claim counts against B8 and G9. |
| `1b2a7902` | `pruning_beside_backups` | D26 | [Bug 74](../bugs/74-two-backups-share-a-name.md). It ended the scene with no verdict, so the table below lacks it. A failed backup is now a breach there, and was one in the next run. |

## The seeds that had failed

Each was run with its own faults and rate, on five cores. [Bug 39](../bugs/39-eased-tests-and-unexplained-runs.md#the-seeds-of-the-outside-check) has the results.

## Can the check fail?

Of the first 39 scenes, 36 failed on `c61c1d0`. In `merged_away` and `merged_away_and_trusted` the judge of money found the double spend by itself. `requests_that_waited` aims at [bug 50](../bugs/50-a-malformed-batch-gets-503.md), but does not show it.
With syncs that do nothing, `power_cuts_lose_unsynced_writes` loses a shard. The other scenes of volumes, and those of archives, members, handoffs and edges, have not been tried against a planted bug.

Two drafts of scenes failed, and were changed:

- `restores_of_restores` repeated freezes at versions that the restore had lost. The ledger rightly refused them, and the judge takes a version that is named for one that was reached.
- A clone was started at another address, and then destroyed. The others went on calling its original dead, though it ran, and two shards needed `trust` once two more folders had lost their witnesses.
  The guide forbids a clone, so those faults are now two scenes, and `clone_beside_its_original` restarts the original as status advises. **A node does not refuse a folder that had another address.** [Bug 75](../bugs/75-a-clone-leaves-its-original-dead.md) is one way to that status.

## Each promise

The figures are checks. A promise is *held* if it was tried and never found broken. Several have clauses that nothing here tries, which [the check's README](../../outside-check/README.md#what-it-cannot-show) lists.
One breach is counted against every promise that its verdict [bears on](../../outside-check/promises.py), so the counts overlap.

| promise | everything on `b542a5d6` | scenes and `hostility` on `1b2a7902` |
| --- | --- | --- |
| B1 | held, 4,370,105 | held, 536,309 |
| B2 | held, 5,047,394 | held, 587,188 |
| B3 | held, 4,930,717 | held, 776,138 |
| B4 | held, 3,267,851 | held, 365,062 |
| B5 | held, 55,394 | held, 2,761 |
| B6 | held, 46,619 | held, 4,383 |
| B7 | held, 1,321 | held, 5 |
| B8 | held, 3,466 | **broken**, 1 of 2,152 |
| B9 | held, 2,253,771 | held, 235,559 |
| B10 | held, 16 | held, 10 |
| B11 | held, 4,392,377 | held, 539,806 |
| B12 | not exercised | not exercised |
| B13 | not exercised | not exercised |
| B14 | not exercised | held, 88 |
| B15 | not exercised | held, 11 |
| B16 | held, 7,636,516 | held, 899,922 |
| B17 | held, 1,524 | held, 1,545 |
| B18 | held, 4,369,689 | held, 535,884 |
| B19 | not exercised | not exercised |
| G1 | held, 4,369,385 | held, 535,579 |
| G2 | held, 5,047,394 | held, 587,188 |
| G3 | held, 4,482,622 | held, 564,663 |
| G4 | held, 3,267,851 | held, 365,062 |
| G5 | held, 55,394 | held, 2,761 |
| G6 | held, 2,253,771 | held, 235,559 |
| G7 | **broken**, 59 of 798,764 | held, 46,806 |
| G8 | **broken**, 59 of 1,170,982 | held, 70,264 |
| G9 | held, 26,456 | **broken**, 1 of 6,381 |
| G10 | **broken**, 3 of 16,236 | **broken**, 3 of 83 |
| G11 | held, 2,142,153 | held, 263,903 |
| G12 | **broken**, 61 of 325,760 | held, 12,624 |
| G13 | held, 33,453 | held, 1,444 |
| G14 | held, 9,689,421 | held, 1,192,864 |
| G15 | held, 549,301 | held, 230,878 |
| G16 | held, 2,531 | not exercised |
| G17 | held, 15,988 | held, 914 |
| G18 | held, 88,274 | held, 3,847 |
| G19 | held, 90,282 | held, 5,416 |
| G20 | held, 87,161 | held, 52,742 |
| G21 | held, 20,953 | held, 6,128 |
| G22 | held, 317,515 | held, 1,508 |
| G23 | held, 5 | held, 1 |
| G24 | held, 569 | held, 583 |
| G25 | held, 210,418 | held, 91,595 |
| G26 | held, 63,627 | held, 15,745 |
| G27 | held, 2 | held, 11 |
| D1 | held, 2,253,051 | held, 234,839 |
| D2 | held, 103 | held, 102 |
| D3 | held, 16 | not exercised |
| D4 | held, 1 | held, 1 |
| D5 | held, 3 | held, 3 |
| D6 | held, 21,935 | held, 1,309 |
| D7 | held, 3,145,625 | held, 397,013 |
| D8 | held, 3 | held, 3 |
| D9 | held, 3,010,709 | held, 259,253 |
| D10 | held, 87,161 | held, 52,736 |
| D11 | held, 5,263,962 | held, 415,264 |
| D12 | held, 210,418 | held, 91,589 |
| D13 | held, 210,418 | held, 91,589 |
| D14 | held, 63,627 | held, 15,745 |
| D15 | held, 9,678,872 | held, 1,190,484 |
| D16 | held, 42 | **broken**, 120 of 244 |
| D17 | **broken**, 3 of 2,534 | **broken**, 3 of 1,003 |
| D18 | held, 41 | held, 695 |
| D19 | held, 18,097 | not exercised |
| D20 | held, 86 | held, 1 |
| D21 | held, 65 | held, 61 |
| D22 | held, 4 | held, 4 |
| D23 | held, 6 | held, 12 |
| D24 | held, 7 | held, 7 |
| D25 | held, 33 | held, 8 |
| D26 | held, 318,099 | held, 2,104 |
| D27 | held, 65,296 | held, 13,485 |
| D28 | held, 108,733 | held, 4,254 |
| D29 | **broken**, 23 of 12,034 | held, 12,661 |
| D30 | held, 386 | held, 385 |
| D31 | held, 992 | held, 992 |
| D32 | not exercised | held, 2 |

## On `30d53e97`, with a stricter judge

The 9 runs and 65 scenes made 4,643,293 requests through 462 faults, at a load average of up to 232. By the judge as it was, all held but `power_cut_without_archive`.

That judge never looked at an entry's date or counterparty, at what `insufficient_funds` shows, or at the answer to an opening. It let a look-up miss an outcome, two attempts both be called new, and a credit be seen before its debit.
[`positions.py`](../../outside-check/judge/positions.py) and [`repeats.py`](../../outside-check/judge/repeats.py) now judge those, and made 17.8 million further checks of the same records. They found only bug 73, three times.
In 65 of the records 4.2 million rows of the archive were also compared with the statements and the outcomes. None differed, and none was missing after 15 s unless its shard or the archive was down.

Then 26 scenes and a run made 998,121 more requests. Most were of ten new scenes, eight of which stage what the known issues say is left of a bug.
**Money was lost only where old folders were put back beyond the fault model.** Without its fault, each scene of bugs 5 to 71 below held, but for that of bug 52, which was not so tried.

| where | promises | what happened |
| --- | --- | --- |
| `old_folders_that_nothing_outdates` | B17, B18 | [Bug 5](../bugs/05-the-latest-folders-are-set-aside.md). Every folder was put back, and a payment that was never archived was undone. |
| `trusted_old_copy` | B17, B18 | [Bug 17](../bugs/17-old-folders-that-are-vouched-for.md). So was one after `trust`. A folder that was overwritten in place, witness and all, was not vouched for. |
| `rival_openings`, `terms_in_batches`, `upkeep`, `strain` | D8 | Bug 73. The request that opened an account got 200, 44 times. |
| `one_of_two_clocks_ahead` | D16, G25 | [Bug 54](../bugs/54-clocks-ahead-lengthen-holds.md). 316 entries and a hold were dated an hour late. The hold also counts against D12 and D13. |
| `keys_of_the_next_hour` | D16 | Bug 71. All 10 keys were paid. |
| `clock_that_slips_back` | D16 | New. A leader's clock was under a second behind, and was set right. For a moment it dated entries by as much later than any clock, 99 in all. `c61c1d0` does not. No date was early, as in [bug 77](../bugs/77-entries-dated-a-second-early.md). |
| `holds_while_half_the_nodes_are_down` | G25 | [Bug 55](../bugs/55-holds-wait-for-most-nodes.md). A hold that was due was still open 7 s after its shard served. |
| `power_cut_without_archive` | G10, D17 | Bug 52. |
| `old_copy_and_an_absent_node` | G10 | [Bug 58](../bugs/58-a-power-cut-with-a-copy-older-than-its-replica.md). The shard did not serve. |
| `clocks_behind_by_less_than_the_outage` | G10 | [Bug 33](../bugs/33-power-cut-with-clocks-behind.md). Right keys got `id_in_future`. |

A draft of `rival_openings` named currencies with seven characters, and rightly got 400. Its claims about them are not counted.

| promise | verdict | promise | verdict | promise | verdict |
| --- | --- | --- | --- | --- | --- |
| B1 | held, 5,372,427 | G8 | held, 1,280,681 | D7 | held, 7,016,621 |
| B2 | held, 6,275,264 | G9 | held, 31,394 | D8 | **broken**, 44 of 71,976 |
| B3 | held, 6,318,652 | G10 | **broken**, 46 of 21,625 | D9 | held, 7,503,444 |
| B4 | held, 11,520,207 | G11 | held, 2,609,044 | D10 | held, 208,353 |
| B5 | held, 64,341 | G12 | held, 338,778 | D11 | held, 6,040,458 |
| B6 | held, 44,458 | G13 | held, 37,090 | D12 | **broken**, 1 of 437,654 |
| B7 | held, 1,042 | G14 | held, 16,122,172 | D13 | **broken**, 1 of 437,654 |
| B8 | held, 3,173 | G15 | held, 942,724 | D14 | held, 181,056 |
| B9 | held, 2,643,758 | G16 | held, 4,127 | D15 | held, 16,098,140 |
| B10 | held, 26 | G17 | held, 17,627 | D16 | **broken**, 425 of 3,864,914 |
| B11 | held, 5,399,916 | G18 | held, 99,906 | D17 | **broken**, 3 of 5,130 |
| B12 | not exercised | G19 | held, 98,322 | D18 | held, 702 |
| B13 | not exercised | G20 | held, 208,359 | D19 | held, 16,941 |
| B14 | held, 87 | G21 | held, 48,328 | D20 | held, 82 |
| B15 | held, 11 | G22 | held, 307,974 | D21 | held, 66 |
| B16 | held, 16,891,185 | G23 | held, 5 | D22 | held, 4 |
| B17 | **broken**, 7 of 1,501 | G24 | held, 536 | D23 | held, 14 |
| B18 | **broken**, 7 of 5,372,008 | G25 | **broken**, 2 of 437,661 | D24 | held, 7 |
| B19 | not exercised | G26 | held, 181,056 | D25 | held, 45 |
| G1 | held, 12,751,468 | G27 | held, 13 | D26 | held, 308,595 |
| G2 | held, 6,275,264 | D1 | held, 2,643,038 | D27 | held, 80,413 |
| G3 | held, 5,500,158 | D2 | held, 103 | D28 | held, 122,586 |
| G4 | held, 11,520,207 | D3 | held, 16 | D29 | held, 11,453 |
| G5 | held, 64,341 | D4 | held, 1 | D30 | held, 386 |
| G6 | held, 2,643,758 | D5 | held, 3 | D31 | held, 992 |
| G7 | held, 863,627 | D6 | held, 23,673 | D32 | held, 2 |

## After the fixes of bugs 77 to 96

The whole check was run on `cae54829`: 4,776,614 requests through 533 faults, at a load average of up to 108. Of its 84 runs and scenes 73 held. All the scenes, `round` and `upgrade` were run again on `1aff158b`,
whose code the later commits leave as it is but for two new tests: 1,408,638 requests through 416 faults, and 68 of 77 held. **No money was lost or spent twice inside the fault model.** Nothing that failed was repeated to make it pass.

On both, the eight scenes that stage bugs 5, 17, 33, 52, 54, 55, 58 and 71 broke the same promises as above. That of bug 58 now breaks G11 too, since the shard waits for `trust` with every node up.
`rival_openings` and `clock_that_slips_back` now hold. Four runs broke a promise, each in one or two calls:

| where | promises | what happened |
| --- | --- | --- |
| `backups`, on `cae54829` | G25, D9, D11, D12, D13 | Two holds that were opened while every clock was a day behind were still open about 3 s after their time. A power cut of 2.6 s lay between, which fits [bug 55](../bugs/55-holds-wait-for-most-nodes.md): a hold's timer does not count an outage. |
| `round`, on `cae54829` | G19, D28 | A new token's answer named two healthy nodes as unconfirmed. The only shard had lost its majority for all but the last 0.1 s of that call, and [a node then takes no token](../bugs/18-revoked-token-works.md). No token was wrongly accepted. |
| `hostility`, on `cae54829` | G7, G8, G12, D29 | One payment took 2.19 s. The second check had just been started on the same cores. It was not traced. |
| `round`, on `1aff158b` | G7, G8 | One read took 2.07 s, just after a cut had healed, amid splits and merges. Nodes logged waits for a core of up to 0.14 s. It was not traced further. |

On `cae54829` that makes 58 promises held, 17 broken, and B12, B13 and B19 not exercised.

On `1aff158b`, the 100,000 ordinary seeds from 9,000,000 all passed. Of 20,000 seeds of `--faults sleepers` one failed, which is [bug 100](../bugs/100-trust-passes-over-a-mended-copy.md).
None of the 56 scripts that first showed bugs 1 to 35 shows its bug, and one of bug 18 gives no verdict, as that bug's file explains. The planted bugs and the full-size scenarios were not run on this code.

## On `77d12cef`, after the fixes of bugs 97 to 112

The whole check made 5,120,104 requests through 535 faults in 53 minutes, at a load average of up to 125. Of its 84 runs and scenes 72 held. **No money was lost or spent twice inside the fault model, and no new bug was found.**
Nothing was repeated.

The eight scenes that stage bugs 5, 17, 33, 52, 54, 55, 58 and 71 broke the same promises as before. Four runs broke some too:

| where | promises | what happened |
| --- | --- | --- |
| `round` | B5, B11, G5, G7 to G11, G15 | [Bug 58](../bugs/58-a-power-cut-with-a-copy-older-than-its-replica.md), met by chance. A split gave a node a replica 3 s after its folder was copied, and the power was cut with that copy put back. The shard refused for 15.85 s, until it was given `trust`. Every breach of that run lies in that wait. |
| `tides` | G12 | [Bug 43](../bugs/43-a-flood-outlasts-a-seal.md). Of 5,730 batches of its floods, 874 waited 10 to 15 s, and 704 of those got no answer. Nodes logged waits for a core of up to 0.63 s. |
| `floods` | G12 | Of 64,829 batches, 14 were answered after 10 to 10.8 s. That fits bug 43, and is not proved to be it. |
| `wide` | G19, D28 | Two of 157 connections of revoked tokens were seen to close after 2.3 and 2.6 s. The process that records them was itself behind: its calls took a median of 2.4 s, at all 18 nodes, while those two nodes answered other clients within 0.1 s. So the record cannot say when they closed. No token was wrongly accepted. |

That makes 56 promises held, 19 broken, and 3 not exercised.

| promise | verdict | promise | verdict | promise | verdict |
| --- | --- | --- | --- | --- | --- |
| B1 | held, 4,962,079 | G8 | **broken**, 1,786 of 1,209,135 | D7 | held, 6,380,946 |
| B2 | held, 5,693,808 | G9 | **broken**, 107 of 28,025 | D8 | held, 51,908 |
| B3 | held, 5,724,106 | G10 | **broken**, 43 of 15,755 | D9 | held, 7,069,519 |
| B4 | held, 10,218,667 | G11 | **broken**, 2 of 2,447,074 | D10 | held, 129,864 |
| B5 | **broken**, 17 of 60,871 | G12 | **broken**, 1,592 of 302,983 | D11 | held, 5,937,360 |
| B6 | held, 55,201 | G13 | held, 34,620 | D12 | **broken**, 1 of 272,631 |
| B7 | held, 696 | G14 | held, 15,196,629 | D13 | **broken**, 1 of 272,631 |
| B8 | held, 2,859 | G15 | **broken**, 409 of 716,528 | D14 | held, 105,751 |
| B9 | held, 2,584,878 | G16 | held, 1,768 | D15 | held, 15,182,593 |
| B10 | held, 26 | G17 | held, 16,348 | D16 | **broken**, 334 of 3,926,401 |
| B11 | **broken**, 107 of 4,986,513 | G18 | held, 91,959 | D17 | **broken**, 3 of 2,771 |
| B12 | not exercised | G19 | **broken**, 2 of 93,444 | D18 | held, 670 |
| B13 | not exercised | G20 | held, 129,870 | D19 | held, 23,160 |
| B14 | held, 90 | G21 | held, 30,181 | D20 | held, 121 |
| B15 | held, 11 | G22 | held, 336,743 | D21 | held, 66 |
| B16 | held, 15,179,297 | G23 | held, 5 | D22 | held, 4 |
| B17 | **broken**, 2 of 1,537 | G24 | held, 576 | D23 | held, 14 |
| B18 | **broken**, 2 of 4,961,656 | G25 | **broken**, 2 of 272,638 | D24 | held, 7 |
| B19 | not exercised | G26 | held, 105,751 | D25 | held, 40 |
| G1 | held, 11,520,731 | G27 | held, 13 | D26 | held, 337,374 |
| G2 | held, 5,693,808 | D1 | held, 2,584,158 | D27 | held, 72,552 |
| G3 | held, 5,120,619 | D2 | held, 102 | D28 | **broken**, 2 of 113,252 |
| G4 | held, 10,218,667 | D3 | held, 16 | D29 | held, 13,796 |
| G5 | **broken**, 17 of 60,871 | D4 | held, 1 | D30 | held, 387 |
| G6 | held, 2,584,878 | D5 | held, 3 | D31 | held, 992 |
| G7 | **broken**, 1,786 of 857,965 | D6 | held, 23,618 | D32 | held, 2 |

## On `040ca94b`, after the last fixes

All 75 scenes, `round` and `upgrade` made 1,422,503 requests through 415 faults in 11 minutes, on 12 cores at a load average of up to 75. Of those 77, 68 held. **No money was lost or spent twice inside the fault model, and no new bug was found.**
Nothing was repeated. The other seven runs were not played on this code, and no scene aims at bug 122.

The eight scenes that stage bugs 5, 17, 33, 52, 54, 55, 58 and 71 broke the same promises as before. `round` broke four, each time while the client that measured it was slow at several nodes at once:

| promises | what happened |
| --- | --- |
| G7, G8 | Four of 125,107 calls took 2.2 to 2.5 s, and were answered. All were reads by the holders of narrow tokens, whose refused requests then took as long at the other nodes too. Meanwhile the same nodes answered each of 372 to 677 calls of other clients within 0.8 s. |
| G19, D28 | Four of 388 connections of revoked tokens were seen to close after 2.1 to 2.3 s. They were seen in two pairs, each within 0.1 ms, though one pair was at two nodes. That client's other calls then took over 2 s at every node. No token was wrongly accepted. |

Both fit a recorder that was behind, as in `wide` above. That is not proved, since the record cannot say when those answers left or those connections closed. So they count as broken.

That makes 60 promises held and 13 broken. B12, B13, B19, D3 and D30 were not exercised.

On the same code, the 20,000 ordinary seeds from 14,000,000 and the 10,000 of `--faults sleepers` from 13,000,000 all passed. The planted bugs and the full-size scenarios were not run on it. On `4f088ba7`, `sleeping-leader` and `lagging-merge` passed at full size.

## On `1630f5cf`, by another tester

All 75 scenes and six of the runs made 3,190,039 requests through 508 faults, on six cores at a load average of 55 to 158. **No money was lost or spent twice inside the fault model.**
With that tester's own finds, which are bugs 128, 132 and 133, 47 promises held, 28 were broken and 3 were not exercised. Beside the eight scenes of open bugs, `round` met bug 58 by chance.

The other breaches but one were of time limits, on cores that were shared two scenes to one. `backups` and two scenes held when they were repeated with more room, and `refunds_all_at_once` failed again. `slow`, `tides` and `upgrade` were not repeated.
In `upgrade` one transfer was dated 72 ms early, while four nodes of five had the last release. That was not traced.

## On `ca0ffdfe`, the final code

Later commits change only tests and documents. The whole check made 4,917,298 requests through 529 faults in 19 minutes, on 22 cores that other tests shared, at a load average of up to 93. Of its 84 runs and scenes 72 held.
**No money was lost or spent twice inside the fault model, and no new bug was found.** No scene aims at bugs 125 to 138, whose fixes were attacked by hand, as their files say.

The eight scenes that stage bugs 5, 17, 33, 52, 54, 55, 58 and 71 broke the same promises as before. Four runs broke some too:

| where | promises | what happened |
| --- | --- | --- |
| `wide` | B5, G5, G7, G8, G13, G19, D28 | A paused node was ended by SIGHUP, which neither the ledger nor the check sends, within 0.1 s of the end of the shell that had started the check. The breaches that were read all name that node. The same seed was played once more, detached from any shell, and held. |
| `round` | G7, G8 | 429 calls missed the 2 s. Those that were read were answered in 2.1 s, just after a kill, while the nodes logged waits for a core. That fits bug 37, and is not proved to be it. The same seed was played once more. It then met [bug 58](../bugs/58-a-power-cut-with-a-copy-older-than-its-replica.md) by chance: two shards waited 16 s for `trust`, which broke B5, B11, G5, G7 to G11 and G15. |
| `floods`, `tides` | G12 | Of 66,629 batches, 39 waited for 10 to 12.3 s. That fits [bug 43](../bugs/43-a-flood-outlasts-a-seal.md). |

The table counts the first playing of each. That makes 58 promises held, 17 broken, and 3 not exercised.

| promise | verdict | promise | verdict | promise | verdict |
| --- | --- | --- | --- | --- | --- |
| B1 | held, 4,830,444 | G8 | **broken**, 1,278 of 1,176,155 | D7 | held, 6,180,755 |
| B2 | held, 5,541,536 | G9 | held, 27,081 | D8 | held, 51,970 |
| B3 | held, 5,572,446 | G10 | **broken**, 40 of 14,961 | D9 | held, 6,811,170 |
| B4 | held, 9,947,696 | G11 | **broken**, 1 of 2,374,905 | D10 | held, 127,960 |
| B5 | **broken**, 3 of 59,637 | G12 | **broken**, 39 of 294,063 | D11 | held, 5,692,025 |
| B6 | held, 54,934 | G13 | **broken**, 1 of 33,637 | D12 | **broken**, 1 of 269,522 |
| B7 | held, 569 | G14 | held, 14,786,456 | D13 | **broken**, 1 of 269,522 |
| B8 | held, 2,711 | G15 | held, 711,121 | D14 | held, 103,063 |
| B9 | held, 2,494,721 | G16 | held, 1,897 | D15 | held, 14,773,326 |
| B10 | held, 26 | G17 | held, 16,120 | D16 | **broken**, 398 of 3,811,918 |
| B11 | held, 4,854,082 | G18 | held, 90,286 | D17 | **broken**, 3 of 2,900 |
| B12 | not exercised | G19 | **broken**, 167 of 91,886 | D18 | held, 611 |
| B13 | not exercised | G20 | held, 127,966 | D19 | held, 22,712 |
| B14 | held, 88 | G21 | held, 28,266 | D20 | held, 93 |
| B15 | held, 11 | G22 | held, 339,209 | D21 | held, 66 |
| B16 | held, 14,776,691 | G23 | held, 5 | D22 | held, 4 |
| B17 | **broken**, 2 of 1,500 | G24 | held, 540 | D23 | held, 14 |
| B18 | **broken**, 2 of 4,830,020 | G25 | **broken**, 2 of 269,529 | D24 | held, 7 |
| B19 | not exercised | G26 | held, 103,063 | D25 | held, 36 |
| G1 | held, 11,214,932 | G27 | held, 13 | D26 | held, 339,857 |
| G2 | held, 5,541,536 | D1 | held, 2,494,001 | D27 | held, 70,238 |
| G3 | held, 4,969,090 | D2 | held, 102 | D28 | **broken**, 167 of 110,760 |
| G4 | held, 9,947,696 | D3 | held, 16 | D29 | held, 12,514 |
| G5 | **broken**, 3 of 59,637 | D4 | held, 1 | D30 | held, 384 |
| G6 | held, 2,494,721 | D5 | held, 3 | D31 | held, 992 |
| G7 | **broken**, 1,278 of 843,045 | D6 | held, 22,772 | D32 | held, 2 |

### The scenarios and the first cases

On the same code each of these passed at full size, at its first playing, with no transfer unanswered. The simulator's seeds and other tests shared the cores, so the latencies say nothing of the code.

| scenario | transfers | splits | merges | p99 of a commit, in ms |
| --- | --- | --- | --- | --- |
| `sleeping-leader` | 17,409,318 | 5 | 0 | 792 |
| `lagging-merge` | 8,044,158 | 0 | 4 | 65 |
| `hot-prefix` | 5,179,807 | 22 | 20 | 159 |
| `evening-rush` | 18,579,509 | 15 | 13 | 1,660 |

Of the 56 scripts that first showed bugs 1 to 39, none shows its bug. One of [bug 18](../bugs/18-revoked-token-works.md) gives no verdict, as that file explains. [The seeds and the planted bugs](simulator.md#on-ca0ffdfe-the-final-code) have their own record.
