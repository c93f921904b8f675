# The last check of 0.4.0 against its promises

This is a record of callers' requests under faults, on the optimised program of `5d5d92e6`. Its load, faults and checker were written apart from the ledger's code.

**The record shows no wrong answer, no key paid twice, and no node that stopped by itself.** No confirmed payment was lost, outside the windows that a restore, a promotion or a salvage named. Two promises of time broke: 7 by a new bug, 2720, and 10 by known ones.
It does not reach bugs 2700 to 2702, which were found apart from it on the same day. One of those, 2700, lost money, and has been fixed since.

## Method

Each node was a process with its own network namespace and ext4 disk, with TLS and tokens, in three zones. The store was a mock of S3, with a median of 25 ms and a p99 of 150.
Callers sent 60 to 100 mixed requests a second, and up to 400 plain transfers a second in batches, except in the flood and the budget's outage. The Python package paid beside them. Shards split and merged all along.

The checker takes the feed as a witness of each account's order, and replays it through a model of the documents. Every answer must fit that order and real time.
To test the checker, one record was spoiled in 38 ways, and it caught all 38.

| run | nodes | faults | lines of record | failed checks |
| --- | --- | --- | --- | --- |
| nine | 9 | failures at a seal, lost zones, a dead shard, a power cut, a hung store, a backup | 42,808 | 0 |
| zones | 9 | five reboots of a zone, cut-off zones, lost leaders, a dead shard, a hung store | 56,994 | 0 |
| lag | 6 | links that are late by 2 ms to seconds, and reorder and repeat packets | 19,216 | 0 |
| five | 7 | five replicas, two old or hung disks at once, overlapping faults, a power cut | 25,278 | 0 |
| starve | 6 | no CPU, a flood | 17,913 | 0 |
| known | 9 | power cuts with a damaged old folder, an empty one, no store and a slow store | 25,000 | 11 |
| disks | 6 | old, damaged and wiped disks, a rebuild, `leave`, a wrong clock, all folders put back | 23,889 | 0 |
| ops | 6 | a lost zone, a change of replicas, a rotation, two rolls | 22,981 | 0 |
| budget | 6 | an outage beyond the archive's budget, wrong clocks, lost zones, a change of replicas | 15,788 | 0 |
| overrule | 3 | three outages of a node and the archive, each with `trust --without-archive --lost` and a restart | 61,792 | 0 |
| upgrade | 6 | 0.3.0 beside 0.4.0, swapped both ways among faults, then `upgrade` | 22,519 | 0 |
| restore | 3 × 6 | a replacement from a backup, and one from a roll | 33,324 | 0 |
| salvage | 3 × 6 | two salvages, for three and for two lost disks | 68,827 | 0 |
| switch | 3 × 6 | a switch-over beside a fault, and a promotion with the primary cut off | 32,587 | 0 |
| promote | 3 × 6 | a killed switch, a lost place of the fence, promotions with the primary dead and well | 49,162 | 0 |

In all, the 15 runs have 518,078 lines, about 170 faults, 331 splits and 289 merges. The model judged 69,883 debits, and a million more plain transfers were only counted and repeated.

## What failed

- **A first run of the salvages did not finish, and was not checked.** Its script waited for a list of shards, with the store down and a split's leader paused. That range stayed sealed, which is bug 2720. The script now lists the shards earlier, and the table has the second run.
- **Bug 2720.** A split's new shard gets its scribes only after it is activated. If the archive is away and one of its nodes fails before that, the range stays sealed.
  It waited for all 15 s of the trial in 3 of 3 runs, and on 0.3.0 too. With the store up it waited 0.36 s at most, and with no split 0.13 s. It served within about a second of the store's return.
- **Six failed checks are known bugs 52 and 931.** After a power cut, nothing served in the 8 s that were watched, with the store down or at 3 s a request.
- **Five are known bugs 834 and 1010.** A power cut came 2 ms after a split, before the new shard had scribes, and one of its nodes returned with a damaged old folder. That shard needed `trust --lost`. The other shards served by themselves.
- **One of 1,685 listed requests could not be reinstated,** and got 409. The script paused the promoted cluster a moment after it began to serve, and a new payment had spent the money by then.

## The promises

"Held" means that no recorded answer broke the promise. "Held in part" means that nothing broke, but a clause was not tried.

| promise | verdict | evidence, and what was left out |
| --- | --- | --- |
| 1. Durability | held | 159,756 answers match the feed, and 71,339 debits have each credit once. |
| 2. No overdraft | held | 156,927 entries. |
| 3. Idempotency | held | 30,876 repeats, 88,443 more in batches, and 11,957 conflicts. |
| 4. Linearizable reads | held | 48,465 reads. |
| 5. Conservation | held | 280 audits, two of them with a zone away. |
| 6. Single owner | held | 187,956 changes in real-time order, and 1,075 lists of shards. |
| 7. Short handoff | **broken** (2720) | With the archive up, 1,820 timed calls kept the limit. |
| 8. Fast failover | held | Five trials. One lost leader cost plain calls 0.22 s at most, and two hung disks of five 0.70 s. |
| 9. Isolation of failures | held in part | 3,621 refusals, 346 timed calls to other shards, and 72 transfers to a dead one. No crowd, and not 2 million receipts. |
| 10. Power-cut recovery | **broken** (52, 931, 834, 1010) | The promise allows for the waits on an absent store, and for a shard without scribes, but all four are listed as bugs. Both plain power cuts were in time, as was one with an empty disk. |
| 11. Self-repair | held in part | The cluster was whole within 75 s of a fault's end 176 times, and no run left a replica behind. One silent node was seen replaced within 14 s. No hung disk was timed. |
| 12. Load shedding | held in part | Service was normal 10 s after a flood and two spells without CPU. Queues were not measured. |
| 13. Input validation | held in part | 644 bad requests were refused. Their advice was not judged. |
| 14. Complete history | held | 523 statements and 500 between two times, and 28,634 rejections found in the archive. |
| 15. Keys of any age | held | 4,314 late repeats, with retry windows of 2 to 15 s. |
| 16. Archive outages | held in part | 739 timed calls. One outage reached the budget, and none twice that. |
| 17. Node authentication | not exercised | |
| 18. Authorization | held in part | 6,933 requests beyond a token's limits, and 629 with an expired one. The nodes' port was not probed. |
| 19. Revocation | held in part | 14,643 uses of revoked tokens, also after restores. No new node joined a running cluster. |
| 20. Atomic fees | held | 85,558 credits, for all kinds of payment. |
| 21. Refunds | held | 4,083 partial and 2,635 whole refunds. |
| 22. Consistent backups | held in part | One rehearsal of a backup and one replacement. Lost keys waited for `resume`. No damaged backup, lost file or `backups check`. |
| 23. One live ledger | held in part | No old cluster served beside its successor in eight successions. No lost fence, and no mixing of clusters. |
| 24. No silent rollback | held in part | With every folder put back by 20 s, 12 of 12 reads were refused. Writes to the archive were not looked at. |
| 25. Holds | held in part | 11,341 holds. None of 3,707 expired early, and all 3,093 that were timed ended soon. No step of most clocks. |
| 26. Freezing | held | 798 freezes and thaws, and 2,376 rejections. |
| 27. Upgrade in place | held in part | One upgrade under load, after 20 swaps of the program. No refused upgrade, older format or older package. |
| 28. Orders | held in part | 1,032 checks that a confirmed order was kept. No refill. |
| 29. Readiness | held in part | `/readyz` failed six times without a voter and twice without the archive, and `/servez` passed six times. No lone scribe was taken away. |
| 30. Dates | held in part | 168,167 dates with right clocks, and 19,789 in runs with one wrong clock. Never several wrong clocks. |
| 31. Zones | held | 3,765 timed calls in ten timed failures of a zone. In one more, handoffs were seen to go on. |
| 32. Leaving | held in part | Three disks were destroyed together after `leave`. No notice was cut short. |
| 33. Replicas | held | Two changes, one beside a wiped node and one beside a cut-off zone. |
| 34. Change feed | held in part | 577,966 events, and 22,083 pages with `complete_until`. No salvage gave up a file. |
| 35. Salvage | held | Two salvages, and 403 listed requests that did what they first did. |
| 36. Rules | held | 69,883 debits, 4,754 reads of caps and 2,133 capped fares. |
| 37. Rotation | held in part | One rotation, with 869 timed calls. The old authority and secret were not tried afterwards. |
| 38. Rebuilding | held in part | One rebuild, in 3.6 s, of a ledger with one shard. |
| 39. Finding things | held | 10,001 accounts in lists, 4,832 past balances, 5,324 results of searches and 1,184 changes of labels. |
| 40. Rolling forward | held | Three rolls, one with `--until`. The other two named a time within 5 s of the loss. |
| 41. Pockets | held | 69,883 debits, and 6,718 refunds that went back where they came from. |
| 42. Standby | held | Three promotions served within 60 s. A switch-over lost nothing, and paused for 15 s. One place of the fence was away for over a lease. |

## What the record lacked

- **Size and length.** No cluster had over nine nodes, and no run lasted five minutes. Most rare faults came one to three times.
- **Quiet machines.** Several clusters at once shared eight cores with other work, and the cores were 6% to 64% idle.
- **Some faults:** a process restored with its memory, a real S3, lost files of history, a full disk, and steps of many clocks.
- **Some callers and requests:** the Go and TypeScript packages, top-ups from `cashier:`, and freezes and labels sent again after a loss.
- **A bound on named losses.** The checker forgives every answer in the window that a promotion or a salvage names, however long that is. It judges reinstated and rebuilt requests only against their first answers, and does not fail for one that cannot be reinstated.
- **The archive's files after a succession.** They were compared with the feed only in the runs with one cluster.
