# The record against every promise, at `8671ccd4`

The verdicts are model-labelled. The load and the checker are those of [the check before](independent-check-e31273d2.md), with new faults. The checker is unchanged, and caught 22 of 22 forged records. The record has 882,000 lines.
"Held" means only as far as the last column says. A reboot drops the witness and all unsynced writes, and from run g on resets the uptime, but keeps the kernel's boot id.

| run | nodes | what | result |
| --- | --- | --- | --- |
| a | 9 | zones, delay, timed faults inside joint rosters | passed but for one statement (G10) |
| b | 9 | 3, 4, 5 and 7 replicas, storms, bad disks | passed |
| c | 78 | zones, library clients | starved of CPU after one fault; its answers were right |
| d | 6 | TLS, orders, mixed versions, upgrade | passed |
| e | 7 | founded with 5, resizing, a small archive budget, outages | passed |
| f | 20 | delay, library clients, cut links, laggards, timed faults | passed |
| g | 9 | TLS, zones, resizing, slow S3 stand-in | passed |
| h | 6 | one wrong clock, reboots | passed |
| i | 7 | founded with 1; 1, 2, 3 and 5 replicas, orders | passed |
| j | 36 | zones, delay, library clients, resizing, mixed faults | passed |
| k | 7 | autoscaling, 300 library clients | passed |
| l | 9 | TLS, zones, timed faults | passed |
| m | 6 | all clocks stepped, deep splits | passed |

Of 30 scripts of known bugs (17, 260, 263, 264, 300, 303, 304, 309, 316, 322, 323, 341 to 351, 373), 23 saw nothing. 342 (open) showed, and one of 373 only on crowded cores.
Five gave no verdict: both of 309 and one of 263 (older formats), one of 300 (it crashed) and 345 (machine too slow).

| promise | verdict | evidence, or limit |
| --- | --- | --- |
| B1 | not exercised | not at that scale; leaders were paused at seals, with up to 300 library clients |
| B2 | held | 2,744 splits and 2,485 merges under load, mostly by order; autoscaling only in run k, and its choices were not judged |
| B3 | held | within one cluster: 143,000 reads and 477,000 events in real-time order |
| B4 | held | 5,355 lists of shards covered the keys; not the audit's 503 |
| B5 | held | 205,000 debits, each credited once; 328,000 batched ones counted in the feed. Open bugs 17, 5 and K1 were not attacked |
| B6 | held | 205,000 debits, each credited once; 328,000 batched ones counted in the feed. Open bugs 17, 5 and K1 were not attacked |
| B7 | held | 235,000 repeats, with retry windows of 1 to 10 s; 16,000 conflicts. G15's waits were not timed |
| B8 | held | within one cluster: 143,000 reads and 477,000 events in real-time order |
| B9 | held | 555 audits, and 20 more with links cut |
| B10 | held | 2 timed faults at a seal, 5 with links cut, 3 with a lagging node |
| B11 | held | 4 timed losses of a majority; 35 of 100 nodes killed and 67 of 150 paused, with no payment between healthy shards over 1 s. But see the outbid order for fewer replicas |
| B12 | not exercised | not at that scale; leaders were paused at seals, with up to 300 library clients |
| B13 | not exercised | not at that scale; leaders were paused at seals, with up to 300 library clients |
| B14 | held | no wrong answer; wiped, old (3), damaged (4) and hung (5) disks. Not foreign or locked folders, nor open bugs 540 to 542 |
| B15 | held | no wrong answer; wiped, old (3), damaged (4) and hung (5) disks. Not foreign or locked folders, nor open bugs 540 to 542 |
| B16 | held | 205,000 debits, each credited once; 328,000 batched ones counted in the feed. Open bugs 17, 5 and K1 were not attacked |
| G1 | held | 205,000 debits, each credited once; 328,000 batched ones counted in the feed. Open bugs 17, 5 and K1 were not attacked |
| G2 | held | 235,000 repeats, with retry windows of 1 to 10 s; 16,000 conflicts. G15's waits were not timed |
| G3a | held | 235,000 repeats, with retry windows of 1 to 10 s; 16,000 conflicts. G15's waits were not timed |
| G3b | held | 235,000 repeats, with retry windows of 1 to 10 s; 16,000 conflicts. G15's waits were not timed |
| G4 | held | within one cluster: 143,000 reads and 477,000 events in real-time order |
| G5 | held | 555 audits, and 20 more with links cut |
| G6 | held | within one cluster: 143,000 reads and 477,000 events in real-time order |
| G7 | held | 2 timed faults at a seal, 5 with links cut, 3 with a lagging node |
| G8 | held | 2 timed faults, and 10 in the script of 341 |
| G9a | held | 4 timed losses of a majority; 35 of 100 nodes killed and 67 of 150 paused, with no payment between healthy shards over 1 s. But see the outbid order for fewer replicas |
| G9b | held | 422 transfers to a dead shard; not the limit of 2 million |
| G10 | **broken** | the outbid order for fewer replicas with --power-cut. Otherwise 8 timed power cuts, with one miss: in run a, on shared cores, a statement sent 0.6 s before the nodes were up got 503 after 5 s |
| G11a | held | mended itself 202 times. In run c, starved of CPU, /readyz did not pass twice running in 75 s, though status found no short shard |
| G11b | held | no replica was left at the end of 13 runs. Nearly full disks caused needless copies |
| G12a | not exercised | no measured overload |
| G12b | not exercised | no measured overload |
| G13 | not exercised |  |
| G14a | held | 17,300 pages; 87,800 rejections compared with the archive |
| G14b | held | 17,300 pages; 87,800 rejections compared with the archive |
| G15 | held | 235,000 repeats, with retry windows of 1 to 10 s; 16,000 conflicts. G15's waits were not timed |
| G16a | held | run e refused 4,065 calls at its budget, and caught up; the exact limits were not measured |
| G16b | not exercised | run e merged during outages, but its budget was not measured; no lease ran out |
| G16c | **broken** | known 342 still shows |
| G17 | not exercised |  |
| G18 | held | 8,964 payments beyond a token's limits, 6,767 uses of a revoked token |
| G19a | held | 8,964 payments beyond a token's limits, 6,767 uses of a revoked token |
| G19b | not exercised |  |
| G20 | held | 205,000 debits, each credited once; 328,000 batched ones counted in the feed. Open bugs 17, 5 and K1 were not attacked |
| G21 | held | 12,150 refunds |
| G22a | not exercised |  |
| G22b | not exercised |  |
| G23a | held | only two scripts of bug 300, and that of 560; open bugs 400 and 461 were not tried |
| G23b | not exercised |  |
| G24 | held | only the scripts of 17 and 502 |
| G25a | held | 12,966 holds. None expired early; 495 did so 1 to 15 s late under faults, which was not judged |
| G25b | held | 12,966 holds. None expired early; 495 did so 1 to 15 s late under faults, which was not judged |
| G25c | held | 12,966 holds. None expired early; 495 did so 1 to 15 s late under faults, which was not judged |
| G26 | held | 2,921 freezes and thaws |
| G27a | held | run d: nodes went between 158f405f and this build at random under faults, then the upgrade, during a fault. Format 4 only; no refusals checked |
| G27b | held | run d: nodes went between 158f405f and this build at random under faults, then the upgrade, during a fault. Format 4 only; no refusals checked |
| G28 | held | 612 racing pairs of orders, 230 refills; not the 428 |
| G29 | held | 18 probes with a voter away; the rest of D76 not checked |
| G30 | held | 430,000 dates; 23 steps of clocks, of one node (h) or all (m, where dates are not judged); not ties |
| G31 | held | 11 timed losses of a zone, and one among 90 nodes; 2,296 calls to a cut-off zone answered within 1 s; the rest of D75 not checked |
| G32 | held | 45 leaves, then the disk was destroyed; not the time limits |
| G33 | **broken** | the outbid order for fewer replicas. Held in 63 changes caught half-way, 17 of them with a timed loss of a node or zone |
| G34a | held | 672 chains, 1.23 million events |
| G34b | held | 672 chains, 1.23 million events |
| G35 | not exercised |  |
| G36 | held | every debit and rejection was replayed against the rules |
| G37 | not exercised |  |
| D1 | not exercised |  |
| D2 | not exercised |  |
| D3 | not exercised |  |
| D4 | not exercised |  |
| D5 | held | as far as well-formed requests show |
| D6 | not exercised |  |
| D7 | held | as far as well-formed requests show |
| D8 | held | 5,355 lists of shards covered the keys; not the audit's 503 |
| D9 | held | 612 racing pairs of orders, 230 refills; not the 428 |
| D10 | held | as far as well-formed requests show |
| D11 | held | as far as well-formed requests show |
| D12 | held | as far as well-formed requests show |
| D13 | not exercised |  |
| D14 | held | as far as well-formed requests show |
| D15 | not exercised |  |
| D16 | not exercised |  |
| D17 | held | 12,966 holds. None expired early; 495 did so 1 to 15 s late under faults, which was not judged |
| D18 | held | 12,966 holds. None expired early; 495 did so 1 to 15 s late under faults, which was not judged |
| D19 | held | 2,921 freezes and thaws |
| D20 | held | every debit and rejection was replayed against the rules |
| D21 | held | every debit and rejection was replayed against the rules |
| D22 | held | every debit and rejection was replayed against the rules |
| D23 | held | every debit and rejection was replayed against the rules |
| D24 | held | every debit and rejection was replayed against the rules |
| D25 | held | 12,150 refunds |
| D26 | held | every debit and rejection was replayed against the rules |
| D27 | not exercised |  |
| D28 | held | 612 racing pairs of orders, 230 refills; not the 428 |
| D29 | not exercised |  |
| D30 | not exercised |  |
| D31 | not exercised |  |
| D32 | not exercised |  |
| D33 | held | Rust clients in runs c, f, j and k. How often they gathered was not counted |
| D34 | not exercised |  |
| D35 | not exercised |  |
| D36 | not exercised |  |
| D37 | not exercised |  |
| D38 | not exercised |  |
| D39 | not exercised |  |
| D40 | held | 672 chains, 1.23 million events |
| D41 | held | 672 chains, 1.23 million events |
| D42 | held | 672 chains, 1.23 million events |
| D43 | held | three scripts of 373. One showed 6.2 s on crowded cores, and 2.4 s when rerun alone |
| D44 | not exercised |  |
| D45 | not exercised |  |
| D46 | held | 17,300 pages; 87,800 rejections compared with the archive |
| D47 | held | only that nothing is written beneath an unmounted archive |
| D48 | not exercised |  |
| D49 | held | the Parquet rows equal the feed in 12 runs, read by DuckDB only |
| D50 | held | the Parquet rows equal the feed in 12 runs, read by DuckDB only |
| D51 | not exercised |  |
| D52 | not exercised |  |
| D53 | not exercised |  |
| D54 | not exercised |  |
| D55 | not exercised |  |
| D56 | not exercised |  |
| D57 | held | no wrong answer; wiped, old (3), damaged (4) and hung (5) disks. Not foreign or locked folders, nor open bugs 540 to 542 |
| D58 | not exercised |  |
| D59 | held | only the scripts of 17 and 502 |
| D60 | not exercised |  |
| D61 | not exercised |  |
| D62 | held | run d: nodes went between 158f405f and this build at random under faults, then the upgrade, during a fault. Format 4 only; no refusals checked |
| D63 | not exercised |  |
| D64 | not exercised |  |
| D65 | not exercised |  |
| D66 | not exercised |  |
| D67 | not exercised |  |
| D68 | held | 42 stops, against the harness's limit of 3.5 s |
| D69 | held | 5 drains with faults, and the script of 323 |
| D70 | not exercised |  |
| D71 | held | 501 overlapping changes; the scripts of 343 |
| D72 | held | 45 leaves, then the disk was destroyed; not the time limits |
| D73 | not exercised |  |
| D74 | not exercised |  |
| D75 | held | 11 timed losses of a zone, and one among 90 nodes; 2,296 calls to a cut-off zone answered within 1 s; the rest of D75 not checked |
| D76 | held | 18 probes with a voter away; the rest of D76 not checked |
| D77 | not exercised |  |
| D78 | not exercised |  |
| D79 | not exercised |  |
| D80 | not exercised |  |
| D81 | not exercised |  |
| D82 | held | 8 holds and 16 cap names only |
| D83 | not exercised |  |
| D84 | not exercised |  |
| D85 | not exercised |  |
| D86 | held | 8 holds and 16 cap names only |
