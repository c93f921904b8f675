# An independent check of scribes, mixed batches and tokens

A model that wrote none of the ledger tested it for an hour, on real processes and three busy cores. **The only lost payment was bug 1500, on a build from before its fix.** It found three lesser bugs and one fault in a guide.

## Builds

9ee01b8f, 42ff99b9, 95f04088, ea40b1c4 and ee4f16ed, with 7e23de0a to upgrade from. 5520e3cb had only one small scene. No build had every run.
The first program that was tested was an old one under a new name, and its runs do not count. That left about 45 minutes on the right builds.

## What was run

Most clusters had six or nine nodes in three zones, with TLS. A *revert* puts back a node's folder and witness, and restarts it, so it is vouched for though it has forgotten.

| runs | what | judged | verdict |
| --- | --- | --- | --- |
| 13 storms, 8 of them beside MinIO with real delays | Kills, pauses, cuts, one-way cuts, power cuts and outages of the store. 112 reverts, 85 wipes and 43 old disks, many of a whole zone just after a replica was late. 33 rebuilds, 10 `trust`, 38 `leave`, drains, and changes between three and five replicas. 399 splits and merges, 2 rolling upgrades, 18 backups, and 5 rolls that were restored. Calls went alone, in mixed batches, and in 5 storms through both packages. | 426,000 requests, by the outside check's judge | held |
| idle stories | A leader is cut off from its scribes and a voter, and a replica and a scribe then forget. | 304 stories after the fix of 1500 | held |
| the same on 42ff99b9, as a control | | 9 random stories, and one staged | **broken** both ways, by bug 1500 |
| 2 floods | Keys that had waited up to 12 s, at nodes with 128 MiB, through handoffs, reverts and power cuts. This aims at fingerprints, but nothing shows from outside that they were kept. | 750,000 keys, and 225,000 repeated answers | held |
| 2 drills | Random faults in three zones, with the feed. | 468,000 transfers | Safety held. One was far beyond its cores, and missed the limit of 2 s. The other, at half the rate and on a later build, held it. |
| 4 salvages | The outside check's own scenes, with zones added. | | held |
| tokens | 25 narrow tokens sent each request alone and in a mixed batch. Expiry and the asking token were followed through the archive, the feed, searches, a power cut, a backup and a roll. | 2,675 pairs; in the storms, 99,000 outcomes and 8,900 calls around an expiry | held. Pairs differed only where a batch takes no such path. |

## The promises

| verdict | promises |
| --- | --- |
| held | 1 to 6, 14, 15, 18, 20, 21, 22, 25, 26, 27, 32 to 35, 38 and 40, as far as safety goes. Of 29, that the next machine may go: 55 disks were harmed in turn by `/readyz` alone |
| broken | 1 and 4, by bug 1500 before its fix. Perhaps 11, by bug 1763 |
| not judged | the limits of time in 7 to 10, 12 and 31, except by that one drill |
| not exercised | 13, 16, 17, 19, 23, 24, 28, 30, 36, 37, 39, 41 and 42, beyond what the storms touch by chance |

## Finds

| bug | what | data lost |
| --- | --- | --- |
| 1760 | `rebuild` failed and advised a salvage, though it had rebuilt every shard. Seen once. A fix has landed, and was not tested here. | none |
| 1761 | The guide to security said that tokens never expire, and are not recorded. | none |
| 1762 | With scribes, `rebuild` calls a late survivor an old copy. | none |
| 1763 | A shard waited for its crew with every node up. Seen once, and not explained. | none |

## What this does not show

- **The storms missed bug 1500,** on two builds that had it. It needs an idle shard. The idle stories were written after reading its report, so they check that fix and its neighbours, and little else.
- No machine was restored with its running process, no clock was wrong, no disk was corrupted outside the drills, and the Go package was not used.
- Shards waited for a crew whose member had lost its replica five more times. That is documented, and a rebuild freed them each time.
- In the first two storms the judge flagged nine reads that showed an expired hold, each in the first moments after an outage. The harness had not stated those outages. One storm was judged again with them, and held. In the other the five times were compared by hand.
- One more upgrade's storm was void: a paused node was ended by a hang-up signal, probably from the test's own shell. It was played again with the same seed.
- With two zones reverted, which is beyond the fault model, the shard stopped as outdated.
