# The record against every promise, at `56818b3e`

The verdicts are model-labelled. The load and the checker are those of [the check before](independent-check-8671ccd4.md), with new faults, a stand-in for S3 that fails node by node, and timed windows without the archive.
The checker caught 22 of 22 forged records. Those forge answers; none forges a wait or a restore. Porcupine's second opinion was left out. The record has 904,192 lines.
"Held" means only as far as the last column says. All calls went over HTTP. A reboot drops the witness and all unsynced writes and resets the uptime, but keeps the kernel's boot id.
The checker flagged none of the finds: bugs 800 and 803 came from reading, and 822 and 799 from following up its count of late holds.

| run | what | result |
| --- | --- | --- |
| a | 6 nodes, no fault, forgeries | 17168 lines; passed; 3142 debits, 41100 batched, 3155 reads, 3899 repeats, 21 audits, 68 splits, 55 merges, 3 rounds, 22 forgeries caught |
| b | 6, unreliable S3, reverts, slow disks | 75380 lines; passed; 11053 debits, 107600 batched, 10673 reads, 12781 repeats, 41 audits, 206 splits, 201 merges, 13 rounds, 13514 log marks |
| c | 6, S3 away throughout, timed | 90753 lines; passed; 12410 debits, 47200 batched, 11901 reads, 14628 repeats, 58 audits, 7431 timed calls, 243 splits, 242 merges, 4 rounds, 146 log marks |
| d | 9, TLS, zones, resizing, orders, mixed faults | 77252 lines; passed; 9783 debits, 67700 batched, 9136 reads, 10906 repeats, 53 audits, 264 splits, 246 merges, 18 rounds |
| e | 9, zones, S3, timed faults | 72729 lines; passed; 10910 debits, 39100 batched, 9942 reads, 12375 repeats, 72 audits, 12407 timed calls, 236 splits, 222 merges, 11 rounds, 10825 log marks |
| f | 6, S3, mixed versions, upgrade | 97088 lines; passed; 11318 debits, 40600 batched, 11237 reads, 13337 repeats, 64 audits, 288 splits, 284 merges, 14 rounds, 12041 log marks, 1 upgrades |
| g | 6, one wrong clock, reboots | 86044 lines; passed; 12682 debits, 95500 batched, 10758 reads, 12725 repeats, 53 audits, 259 splits, 251 merges, 14 rounds |
| h | 7, five replicas, deep splits, storms, ghosts, reverts | 72605 lines; passed; 10480 debits, 88800 batched, 9932 reads, 11276 repeats, 54 audits, 132 splits, 111 merges, 9 rounds, 33758 log marks |
| i | 9, S3, losses of zones, leave, reverts | 62470 lines; passed; 7286 debits, 68200 batched, 8178 reads, 9824 repeats, 59 audits, 226 splits, 216 merges, 18 rounds, 13284 log marks |
| j | 6, all clocks stepped, reboots | 58919 lines; passed; 7126 debits, 23600 batched, 5991 reads, 6663 repeats, 38 audits, 186 splits, 185 merges, 10 rounds |
| k | 3, S3, small budget, reverts, wipes | 98995 lines; passed; 10883 debits, 79000 batched, 8489 reads, 9026 repeats, 72 audits, 134 splits, 138 merges, 14 rounds, 8034 log marks |
| l | 6, autoscaling, mixed faults | 64067 lines; passed; 9640 debits, 119100 batched, 8657 reads, 10450 repeats, 51 audits, 223 splits, 239 merges, 14 rounds |
| m | 6, S3, backups and rehearsals, timed hung disks | 30722 lines; passed; 4699 debits, 7700 batched, 3965 reads, 4884 repeats, 17 audits, 4117 timed calls, 82 splits, 73 merges, 5 rounds, 6037 log marks, 3 restores |

| promise | verdict | evidence, or limit |
| --- | --- | --- |
| B1 | not exercised | not at that scale: 5,000 a second at most, though leaders were paused at seals and replicas lagged |
| B2 | held | 2,547 splits and 2,463 merges under load, by the logs. Most were ordered; the choices of autoscaling (run l) were not judged |
| B3 | held | within one cluster: 112,014 reads and 326,843 events in real-time order |
| B4 | held | 6,078 lists of shards covered the keys; not the audit's 503 |
| B5 | held | 121,412 debits each credited once, 15,650 with fees; 825,200 batched ones counted in the feed. Open 5, 17 (a majority) and K1 were not tried |
| B6 | held | 121,412 debits each credited once, 15,650 with fees; 825,200 batched ones counted in the feed. Open 5, 17 (a majority) and K1 were not tried |
| B7 | held | 132,774 repeats, 269,033 batched repeats, 19,662 conflicts |
| B8 | held | within one cluster: 112,014 reads and 326,843 events in real-time order |
| B9 | held | 653 audits |
| B10 | held | one timed fault at a seal (593 calls); 176 untimed ones during handoffs |
| B11 | held in part | 2 timed losses of a majority: 4,364 calls for other shards in time. The dead shard's refusals were judged only through linearizability |
| B12 | not exercised | not at that scale: 5,000 a second at most, though leaders were paused at seals and replicas lagged |
| B13 | not exercised | not at that scale: 5,000 a second at most, though leaders were paused at seals and replicas lagged |
| B14 | held | no wrong answer: 7 rounds of wipes, a wiped zone, 3 old folders, 13 reverts of folder and witness beside a laggard. No process memory was reverted |
| B15 | held | no wrong answer: 7 rounds of wipes, a wiped zone, 3 old folders, 13 reverts of folder and witness beside a laggard. No process memory was reverted |
| B16 | held | 121,412 debits each credited once, 15,650 with fees; 825,200 batched ones counted in the feed. Open 5, 17 (a majority) and K1 were not tried |
| G1 | held | 121,412 debits each credited once, 15,650 with fees; 825,200 batched ones counted in the feed. Open 5, 17 (a majority) and K1 were not tried |
| G2 | held | 282,558 entries add up |
| G3a | held | 132,774 repeats, 269,033 batched repeats, 19,662 conflicts |
| G3b | held | 132,774 repeats, 269,033 batched repeats, 19,662 conflicts |
| G4 | held | within one cluster: 112,014 reads and 326,843 events in real-time order |
| G5 | held | 653 audits |
| G6 | held | within one cluster: 112,014 reads and 326,843 events in real-time order |
| G7 | held | one timed fault at a seal (593 calls); 176 untimed ones during handoffs |
| G8 | **broken** | bug 803. With a fast store, 2 hung disks of leaders cost none of 4,117 calls over 1 s. The record has no timed kill of one leader alone |
| G9a | held in part | 2 timed losses of a majority: 4,364 calls for other shards in time. The dead shard's refusals were judged only through linearizability |
| G9b | held in part | 167 transfers to a dead shard; not the limit of 2 million |
| G10 | held | 4 timed power cuts, 1,424 calls |
| G11a | held | ready again after every round (175 checks); no replica left over in 13 runs |
| G11b | held | ready again after every round (175 checks); no replica left over in 13 runs |
| G12a | not exercised |  |
| G12b | not exercised |  |
| G13 | not exercised |  |
| G14a | held | 21,207 pages of statements; 123,488 rejections found in the archive |
| G14b | held | 21,207 pages of statements; 123,488 rejections found in the archive |
| G15 | held in part | 18,549 repeats over 5 s later, most with a retry window of 1 s. Fresh keys did not wait in whole shards (run c); see G16c for others |
| G16a | **broken** | bug 822. Otherwise, run c: 7,431 calls within 2 s with the store away and all nodes up, most just after kills, pauses and cuts. Budgets were not measured. See G16c for a shard that lacks a replica |
| G16b | not exercised |  |
| G16c | **broken** | known (621, and the narrowed promise 16): a vouched majority now waits for the archive, as bug 800's script shows. No lease ran out |
| G17 | not exercised |  |
| G18 | held in part | 3,172 payments beyond a token's limits, over HTTP only |
| G19a | held in part | 74 revocations, 2,492 uses of revoked tokens. 18 of 370 uses of a new token got 401 under faults, which is not judged |
| G19b | not exercised |  |
| G20 | held | 121,412 debits each credited once, 15,650 with fees; 825,200 batched ones counted in the feed. Open 5, 17 (a majority) and K1 were not tried |
| G21 | held | 15,880 refunds and 19,567 rejections |
| G22a | held in part | 3 backups taken under faults were rehearsed: audits added up, and 750 sampled earlier payments were settled with their first outcomes |
| G22b | not exercised |  |
| G23a | not exercised |  |
| G23b | not exercised |  |
| G24 | not exercised |  |
| G25a | held | 17,120 holds, 4,481 captures, 52,602 releases |
| G25b | **broken** | late, not early: see bug 799, which the newer documents partly admit. None of 10,111 expired early. 374 were over 5 s late, and 17 of those over 15 s; lateness under faults is not judged |
| G25c | held | 17,120 holds, 4,481 captures, 52,602 releases |
| G26 | held | 3,511 changes, 4,241 answers of 409, 13,418 rejections |
| G27a | held in part | run f: 15 restarts onto 158f405f or this build under faults, then the upgrade |
| G27b | held in part | run f: 15 restarts onto 158f405f or this build under faults, then the upgrade |
| G28 | held in part | 255 pairs of racing orders; 122 reads after refills |
| G29 | **broken** | bug 800: it passes when no machine may be taken away. It did fail in all 12 probes with a voter away |
| G30 | held | 298,314 dates, with 1 s allowed beside one wrong clock (run g). Not judged in run j, where all clocks stepped |
| G31 | held | 4 timed losses of a zone, 6,026 calls; 9 audits with a zone away. The store was fast, and shards few |
| G32 | held in part | 17 disks destroyed after leave |
| G33 | held in part | 3 orders for another number of replicas, each with a fault |
| G34a | held | 582 chains, 37,513 pages, 806,923 events |
| G34b | held | 582 chains, 37,513 pages, 806,923 events |
| G35 | not exercised |  |
| G36 | held | debits: 17,131 with a cap, 18,453 with up_to, 3,091 with if_sequence, 1,580 sweeps |
| G37 | not exercised |  |
| D1 | not exercised |  |
| D2 | not exercised | not at that scale: 5,000 a second at most, though leaders were paused at seals and replicas lagged |
| D3 | not exercised |  |
| D4 | held in part | calls went to any node; 325,315 errors; 262,225 keys with one fresh answer at most |
| D5 | held in part | calls went to any node; 325,315 errors; 262,225 keys with one fresh answer at most |
| D6 | not exercised |  |
| D7 | held in part | calls went to any node; 325,315 errors; 262,225 keys with one fresh answer at most |
| D8 | held | 6,078 lists of shards covered the keys; not the audit's 503 |
| D9 | held in part | 255 pairs of racing orders; 122 reads after refills |
| D10 | held in part | 5,141 batches, half of them streamed; none malformed |
| D11 | held in part | 5,141 batches, half of them streamed; none malformed |
| D12 | held in part | 593 batches of openings; 6,157 accounts |
| D13 | not exercised |  |
| D14 | held in part | 593 batches of openings; 6,157 accounts |
| D15 | not exercised |  |
| D16 | not exercised |  |
| D17 | held | 17,120 holds, 4,481 captures, 52,602 releases |
| D18 | held | 17,120 holds, 4,481 captures, 52,602 releases |
| D19 | held | 3,511 changes, 4,241 answers of 409, 13,418 rejections |
| D20 | held | 132,774 repeats, 269,033 batched repeats, 19,662 conflicts |
| D21 | held | 132,774 repeats, 269,033 batched repeats, 19,662 conflicts |
| D22 | held | debits: 17,131 with a cap, 18,453 with up_to, 3,091 with if_sequence, 1,580 sweeps |
| D23 | held | debits: 17,131 with a cap, 18,453 with up_to, 3,091 with if_sequence, 1,580 sweeps |
| D24 | held | debits: 17,131 with a cap, 18,453 with up_to, 3,091 with if_sequence, 1,580 sweeps |
| D25 | held | 15,880 refunds and 19,567 rejections |
| D26 | held | debits: 17,131 with a cap, 18,453 with up_to, 3,091 with if_sequence, 1,580 sweeps |
| D27 | not exercised |  |
| D28 | held in part | 255 pairs of racing orders; 122 reads after refills |
| D29 | not exercised |  |
| D30 | not exercised |  |
| D31 | not exercised |  |
| D32 | not exercised |  |
| D33 | not exercised |  |
| D34 | not exercised |  |
| D35 | not exercised |  |
| D36 | not exercised |  |
| D37 | not exercised |  |
| D38 | not exercised |  |
| D39 | not exercised |  |
| D40 | held | 582 chains, 37,513 pages, 806,923 events |
| D41 | held | 582 chains, 37,513 pages, 806,923 events |
| D42 | held | 582 chains, 37,513 pages, 806,923 events |
| D43 | not exercised |  |
| D44 | not exercised |  |
| D45 | not exercised |  |
| D46 | held | 21,207 pages of statements; 123,488 rejections found in the archive |
| D47 | not exercised |  |
| D48 | not exercised |  |
| D49 | held in part | 13 archives had exactly the feed's entries, by DuckDB |
| D50 | held in part | 13 archives had exactly the feed's entries, by DuckDB |
| D51 | held in part | 3 backups taken under faults were rehearsed: audits added up, and 750 sampled earlier payments were settled with their first outcomes |
| D52 | not exercised |  |
| D53 | not exercised |  |
| D54 | not exercised |  |
| D55 | not exercised |  |
| D56 | not exercised |  |
| D57 | held in part | every wiped, old or stopped node rejoined; no damaged folder was drawn |
| D58 | not exercised |  |
| D59 | not exercised |  |
| D60 | not exercised |  |
| D61 | not exercised |  |
| D62 | held in part | run f: 15 restarts onto 158f405f or this build under faults, then the upgrade |
| D63 | not exercised |  |
| D64 | held in part | 3,172 payments beyond a token's limits, over HTTP only |
| D65 | held in part | 74 revocations, 2,492 uses of revoked tokens. 18 of 370 uses of a new token got 401 under faults, which is not judged |
| D66 | not exercised |  |
| D67 | not exercised |  |
| D68 | held in part | 91 stops within 3.2 s |
| D69 | not exercised |  |
| D70 | not exercised |  |
| D71 | held in part | 255 pairs of racing orders; 122 reads after refills |
| D72 | held in part | 17 disks destroyed after leave |
| D73 | not exercised |  |
| D74 | not exercised |  |
| D75 | held in part | a cut-off zone answered 1,920 calls within 1 s |
| D76 | held in part | 12 probes with a voter away |
| D77 | held in part | every wiped, old or stopped node rejoined; no damaged folder was drawn |
| D78 | not exercised |  |
| D79 | not exercised |  |
| D80 | not exercised |  |
| D81 | not exercised |  |
| D82 | held in part | 343 ninth holds, 196 seventeenth caps |
| D83 | not exercised |  |
| D84 | not exercised |  |
| D85 | not exercised |  |
| D86 | held in part | 343 ninth holds, 196 seventeenth caps |
