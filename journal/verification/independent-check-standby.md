# An outside test of the standby, packs, reinstating, fingerprints and the Go package

**No key paid twice, no two ledgers served at once, and no switch-over lost anything.** There were eleven finds. In five, a promotion could lose far more than seconds without `--despite-gap`, though the time that it named was true. One of those broke promise 40.
Nine were fixed within the hour, and their scripts were run again. Part of 1788 remains, and 1789 and 1790 are open.

## What ran

A model that wrote none of the code ran 3 to 15 real nodes in each of up to three regions, on three cores of a very busy machine. The builds were 9ee01b8f, 95f04088, ea40b1c4, ee4f16ed and 5520e3cb, with 7e23de0a for an upgrade and a control.
Nodes had tokens but no TLS, and disks in memory. Most leases were 3 to 10 s. The store was an S3 server written for this test, with a median of 25 ms, a p99 of 150, throttling and stalls, and in some runs listings 2.5 to 2.9 s late. MinIO and `outside-check` were not used.

| what | how much |
| --- | --- |
| Payments, fees, pockets, holds, refunds, openings, labels, freezes, reads, tokens and orders, judged against the whole feed, and samples against statements, retries and searches | 173,000 calls in 25 verdicts, over about 500 splits and merges |
| Keys that had waited 1 to 12 s, at nodes of 128 and 256 MiB, through kills, a wipe and a switch-over | 697,000 keys and 126,000 retries. New keys were paid while history could not be read, but no metric proves that fingerprints did that |
| The Go package, with 150 callers and a follower of the feed, through kills, pauses and a switch-over | 14,600 results |
| Lost requests with pockets, holds and caps, sent again in a random order after two salvages and two restores | 1,806 requests |
| Packs of files from 7e23de0a and from format 6, read by the live ledger, a rehearsal and a standby, also after the index or a pack was deleted | four runs |

The faults were kills, pauses, reboots, wipes, power cuts, rebuilds and wrong clocks; each place down, hanging or losing answers; and commands that were interrupted, killed or run twice at once.

## Promises

| promise | verdict |
| --- | --- |
| 1 to 5, 14, 15, 19, 20, 22, 23, 28, 34, 36, 39, 41 | Held. |
| 40 | **Broken** on 9ee01b8f (1783), and held once that was fixed. The named time was true with a leader's clock 0.2 s, 0.8 s and an hour ahead. `--until` was not tried. |
| 42 | Its words held, and its guide did not (1780 to 1782, 1787, 1788). Payments paused for under 24 s. The one promotion with a lease of 20 s took 32 s. |
| 29 | **Broken** in 1783, where `/readyz` passed at nodes that wrote no history. That cause is fixed. |
| 25 | No hold was short. After a promotion all expired within 1.5 s, but in one run from 14 nodes some were up to 5.9 s late. That may be bug 1321, and was not traced. |
| 35 | Held. 1,799 requests did just what they first did. Seven waited on each other in two circles, for which the guide says to lend, and that was not tried. Final pockets, holds and caps differed only by those, and by the loss account's advances. |
| 27, 38 | Held, in one rolling upgrade and four rebuilds. |
| 6, 21, 26 | Only in part: through the others, by valid refunds, and by freezes that were kept. |
| 7 to 13, 16 to 18, 24, 30 to 33, 37 | Not judged. Old disks, cuts between nodes, and a salvage over packs were not tried. |

Among 14 nodes, no outage of one place, and no scout that was cut from both, stopped payments.

## Finds

| bug | what happened | loses payments | state |
| --- | --- | --- | --- |
| 1780 | With the first shard down, or the archive unwritable, the standby saw no gap. | yes | fixed |
| 1781 | The same after a move of the archive. | yes | fixed |
| 1782 | A killed switch-over left the ledger suspended. | no | fixed |
| 1783 | A node that restarted while the fence's first place was away shipped no log. | yes | fixed |
| 1784 | A standby's clock that was ahead failed the switch-over. | no | fixed |
| 1785 | Restores and promotions failed half way at a store that lists late. | no | fixed |
| 1786 | A wiped or second follower never became a node. | no | fixed |
| 1787 | A stalled promotion used its stale backup, even once interrupted. | yes | fixed |
| 1788 | A clock that was once ahead, or nodes that can write nowhere, hid a gap. | yes | The clock is fixed. For the other, status now fails, but `promote --yes` still lost 367 of 367. The guide says so. |
| 1789 | After a promotion, `backups lost` listed 16 of 56 with no warning. | no | open |
| 1790 | A rehearsal's standby passes status, and its switch-over suspends the rehearsal. | no | open |

One wait is worth knowing: a restored ledger gave its old feed at about 8 files a second, so 500 small files took a minute.

## Faults of the test itself

Each was mended or explained, and none of these runs was repeated unchanged.

- The judge took the currency's issue for an unmatched credit, took the fields that an upgrade adds to events for changes, and once compared a cluster with itself.
- The store kept hung requests for ever, which voided the end of one run.
- Two scripts gave `init` a wrong folder or a used fence, and one did not wait out a lease of 15 minutes.
- After 1785 showed, the test of packs turned off late listings during its restores.
