# Every promise, on `f7251486`

A model that wrote none of the code recorded 13 clusters of 6 to 9 nodes under faults, over HTTP at small rates on four cores. The record has 844,318 lines and 5,129 splits and merges, with two rolling upgrades from `158f405f`.
Its judge caught 22 of 22 forged records. The verdicts are model-labelled. Of the outside check's scenes it played 29: 27 held, one could not install DuckDB, and one lacked a step of the rotation.

50 promises held, 49 held in part, 10 were broken and 44 were not exercised. B is for the brief, G for [the guarantees](../../docs/concepts/guarantees.md), and D for the other documents.
**This commit is older than the fixes of bug 17, of the store's clock and of repair.** No such record has been made of those.

| promise | verdict | evidence |
| --- | --- | --- |
| B1 | not exercised |  |
| B2 | held in part | 2,647 splits, 2,482 merges, 5,055 lists of shards. Most were ordered, and one run had autoscaling |
| B3 | **broken** | bugs 447 and 448. Held in the record, and in the scenes of leases |
| B4 | held in part | 2,647 splits, 2,482 merges, 5,055 lists of shards. Most were ordered, and one run had autoscaling |
| B5 | held | 111,416 debits with each credit once; 1,179,400 plain batched transfers |
| B6 | held | 111,416 debits with each credit once; 1,179,400 plain batched transfers |
| B7 | **broken** | bug 503, which begins with old copies under a whole shard. Held in the record: 104,203 reads, 111,416 keys, 5 wipes, 7 old or damaged disks |
| B8 | **broken** | bug 503, which begins with old copies under a whole shard. Held in the record: 104,203 reads, 111,416 keys, 5 wipes, 7 old or damaged disks |
| B9 | held | 678 audits |
| B10 | held | 972 timed calls at a seal, 4,212 with a link cut |
| B11 | held | 1,942 timed calls |
| B12 | held in part | the drills sleeping-leader and lagging-merge at scale 0.05, and the scenes lagging_merge and hot_prefix |
| B13 | held in part | the drills sleeping-leader and lagging-merge at scale 0.05, and the scenes lagging_merge and hot_prefix |
| B14 | held | 259,788 entries add up, in real-time order |
| B15 | **broken** | bug 503, which begins with old copies under a whole shard. Held in the record: 104,203 reads, 111,416 keys, 5 wipes, 7 old or damaged disks |
| B16 | **broken** | known bug 17 still shows. Nothing was lost in the record |
| G1 | held | 111,416 debits with each credit once; 1,179,400 plain batched transfers |
| G2 | held | 259,788 entries add up, in real-time order |
| G3a | held | 109,021 repeats, 17,565 past the retry window |
| G3b | held | 18,454 conflicts |
| G4 | **broken** | bug 503, which begins with old copies under a whole shard. Held in the record: 104,203 reads, 111,416 keys, 5 wipes, 7 old or damaged disks |
| G5 | held | 678 audits |
| G6 | held | 259,788 entries add up, in real-time order |
| G7 | held | 972 timed calls at a seal, 4,212 with a link cut |
| G8 | held | 3,478 timed calls, and the script of 341. Hung disks were not timed |
| G9a | held | 1,942 timed calls |
| G9b | held in part | 55 transfers; not the limit |
| G10 | held | 5 timed power cuts; 15 with `trust --lost` |
| G11a | held | mended itself 204 times, and left no replica |
| G11b | held | mended itself 204 times, and left no replica |
| G12a | not exercised |  |
| G12b | not exercised |  |
| G13 | held in part | 267,553 errors; no node crashed |
| G14a | held | 20,636 pages |
| G14b | held | 20,636 pages |
| G15 | held | 109,021 repeats, 17,565 past the retry window |
| G16a | held in part | 5 outages of the archive; budgets not reached |
| G16b | not exercised |  |
| G16c | held | short leases; 10 variants of 342; 32 requests without a lease |
| G17 | not exercised |  |
| G18 | held in part | 4,545 payments beyond limits; 3,612 uses of revoked tokens. 8 uses of a new token got 401, which the judge allows under cuts |
| G19a | held in part | 4,545 payments beyond limits; 3,612 uses of revoked tokens. 8 uses of a new token got 401, which the judge allows under cuts |
| G19b | held in part | scene: a joining node |
| G20 | held | 111,416 debits with each credit once; 1,179,400 plain batched transfers |
| G21 | held | 14,816 refunds |
| G22a | held in part | scenes |
| G22b | held in part | scenes |
| G23a | **broken** | bugs 447 and 448. Held in the record, and in the scenes of leases |
| G23b | held in part | scenes |
| G24 | held in part | scenes of rollbacks; but see bugs 502 and 503 |
| G25a | held | 15,920 holds; 770 captures at the edge of expiry |
| G25b | held in part | none early with right clocks. 179 of 7,616 were over 5 s late under faults, which is not judged (260 to 262) |
| G25c | held | 15,920 holds; 770 captures at the edge of expiry |
| G26 | held | 4,063 freezes, 3,887 answers of 409 |
| G27a | held in part | 2 rolling upgrades from 158f405f under load and faults, with a way back; HTTP callers; a folder of format 3 raised |
| G27b | held in part | 2 rolling upgrades from 158f405f under load and faults, with a way back; HTTP callers; a folder of format 3 raised |
| G28 | held | 405 racing pairs; 2,370 orders under failovers; scenes |
| G29 | held in part | 24 probes; halted and unleased nodes |
| G30 | **broken** | bug 316, after a restart (two wrong clocks). 239,136 dates held with right clocks or one wrong one |
| G31 | held | 7,321 timed calls |
| G32 | held | 33 disks destroyed after leave |
| G33 | held | 3 changes |
| G34a | held | 465 chains, 764,664 events; dates not judged when all clocks step |
| G34b | held | 465 chains, 764,664 events; dates not judged when all clocks step |
| G35 | held in part | one scene, and 3 salvages of a fork |
| G36 | held | debits: 15,938 capped, 16,802 up_to, 3,181 if_sequence, 1,433 sweeps |
| G37 | not exercised | no verdict: the scene rotation_under_load lacks the new step `distrust` |
| D1 | not exercised |  |
| D2 | not exercised |  |
| D3 | not exercised |  |
| D4 | not exercised |  |
| D5 | held in part | 267,553 errors; no node crashed |
| D6 | not exercised |  |
| D7 | held in part | 267,553 errors; no node crashed |
| D8 | held in part | 2,647 splits, 2,482 merges, 5,055 lists of shards. Most were ordered, and one run had autoscaling |
| D9 | held | 405 racing pairs; 2,370 orders under failovers; scenes |
| D10 | held in part | 4,942 batches, 546 of openings; none malformed |
| D11 | held in part | 4,942 batches, 546 of openings; none malformed |
| D12 | held in part | 4,942 batches, 546 of openings; none malformed |
| D13 | not exercised |  |
| D14 | held in part | 4,942 batches, 546 of openings; none malformed |
| D15 | not exercised |  |
| D16 | not exercised |  |
| D17 | held | 15,920 holds; 770 captures at the edge of expiry |
| D18 | held | 15,920 holds; 770 captures at the edge of expiry |
| D19 | held | 4,063 freezes, 3,887 answers of 409 |
| D20 | held | 111,416 debits with each credit once; 1,179,400 plain batched transfers |
| D21 | held | 111,416 debits with each credit once; 1,179,400 plain batched transfers |
| D22 | held | debits: 15,938 capped, 16,802 up_to, 3,181 if_sequence, 1,433 sweeps |
| D23 | held | debits: 15,938 capped, 16,802 up_to, 3,181 if_sequence, 1,433 sweeps |
| D24 | held | debits: 15,938 capped, 16,802 up_to, 3,181 if_sequence, 1,433 sweeps |
| D25 | held | 14,816 refunds |
| D26 | held | debits: 15,938 capped, 16,802 up_to, 3,181 if_sequence, 1,433 sweeps |
| D27 | not exercised |  |
| D28 | held in part | 202 reads after refills |
| D29 | held in part | exit codes of leave, upgrade, trust and salvage. But see bug 520 |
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
| D40 | held | 465 chains, 764,664 events; dates not judged when all clocks step |
| D41 | held | 465 chains, 764,664 events; dates not judged when all clocks step |
| D42 | held | 465 chains, 764,664 events; dates not judged when all clocks step |
| D43 | not exercised |  |
| D44 | not exercised |  |
| D45 | not exercised |  |
| D46 | held | 20,636 pages |
| D47 | held in part | scene |
| D48 | held in part | 5 outages of the archive; budgets not reached |
| D49 | held in part | each archive had exactly the feed's entries |
| D50 | held in part | each archive had exactly the feed's entries |
| D51 | not exercised |  |
| D52 | held in part | scenes |
| D53 | held in part | scenes |
| D54 | not exercised |  |
| D55 | held in part | scenes |
| D56 | not exercised |  |
| D57 | held in part | wipes, damage, trust; scenes |
| D58 | held in part | wipes, damage, trust; scenes |
| D59 | **broken** | bugs 502 and 503, each after a departure from the guide. The cure as written, and a late mount, held |
| D60 | held in part | one scene, and 3 salvages of a fork |
| D61 | not exercised |  |
| D62 | held in part | 2 rolling upgrades from 158f405f under load and faults, with a way back; HTTP callers; a folder of format 3 raised |
| D63 | not exercised |  |
| D64 | held in part | 4,545 payments beyond limits; 3,612 uses of revoked tokens. 8 uses of a new token got 401, which the judge allows under cuts |
| D65 | held in part | 4,545 payments beyond limits; 3,612 uses of revoked tokens. 8 uses of a new token got 401, which the judge allows under cuts |
| D66 | not exercised |  |
| D67 | not exercised | no verdict: the scene rotation_under_load lacks the new step `distrust` |
| D68 | held in part | of 111 stops, one pair took 3.2 s while my cores were overloaded; not repeated |
| D69 | held in part | 3 variants of 323 held. A drained node that leaves, is off for 75 s and returns with a NEW disk is undrained, which journal 323 chooses |
| D70 | not exercised |  |
| D71 | held in part | one autoscaling run |
| D72 | held in part | the same, and undoing |
| D73 | held in part | the same, and undoing |
| D74 | not exercised |  |
| D75 | **broken** | known bug 350: 40 of 1,089 calls, all look-ups, closings or freezes |
| D76 | held in part | 24 probes; halted and unleased nodes |
| D77 | held | mended itself 204 times, and left no replica |
| D78 | not exercised |  |
| D79 | not exercised |  |
| D80 | not exercised |  |
| D81 | not exercised |  |
| D82 | held in part | ninth holds, seventeenth caps; scenes |
| D83 | not exercised |  |
| D84 | not exercised |  |
| D85 | not exercised |  |
| D86 | held in part | ninth holds, seventeenth caps; scenes |
