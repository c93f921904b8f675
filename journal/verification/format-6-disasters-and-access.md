# An outside check of disasters and access

A tester, a model that wrote none of the code, played these on real processes, and judged what callers sent and were told with a checker that shares no code with the ledger.
**No run had two live ledgers, a key that paid twice, or a confirmed payment lost outside a salvage's stated losses.** One hold was captured twice, and one lost file hid many intact ones.

**Commits:** 68f93ea0, 6c90eada, f8d9c9a7, ea51973c, e49d634c and 42a796b8, as debug builds, beside the release 7e23de0a.
Clusters had up to six nodes on three busy cores, and took some hundreds of requests a second. Most ran beside MinIO with a median delay of 25 ms and a p99 of 150. The runs with lost files and chains of restores used folders.

## What ran

| runs | what |
| --- | --- |
| 20 | Salvages under every kind of request, with the window sent again in random order. They crossed two or three lost disks with splits, merges, a lagging survivor, lost nodes that woke, expiring holds, forgotten keys, duplicates, an upgrade, a cluster of 7e23de0a, killed commands, and a second salvage during the pause. Answers, balances, holds, freezes, caps, statements and the feed were compared with the record. |
| about 10 | Directed salvages: lost files, lost currencies, refills and loads, full caps, and a list of 200,000 keys. |
| 7 | Restores that sent the rows of `backups lost` again, two of them after kills, splits and merges. |
| 9 | Replacements of a running cluster, with moves of the fence, changes of the lease, revocations, cuts from the store, pauses and killed commands. |
| 6, 3, 2 | Races of three restores; restores without the fence; moves of the archive followed by a lost fence. |
| 4 | Chains of three restores or salvages, each with 27 cursors and `changes --rewind`. |
| 1 each | A rebuild under load; scopes and limits; bad input on every route; probes in ten states; tokens through an upgrade; 1,200 revocations; the HTTP and command-line steps of the tutorial. |

The scripts of bugs 900, 902 to 904, 906 to 911, 920, 925 and 926 show none of them.

The checker was loosened twice. It no longer compares `refundable` (bug 1154), and it accepts `released` for the hold of a rebuilt capture, which the guide describes.
A first set of runs on the fence and probes was discarded, because a fault in the script left the store's outages out.

## The promises

| promise | verdict |
| --- | --- |
| 1 to 3, 5, 15, 20, 26 | Held through salvages, restores and a rebuild, but for the losses that the guides name. |
| 13, input | Held. |
| 14, history | Held. Cold statements are slow (1157). |
| 18, authorization | Held, but known issue 337 understates its leak (1155). |
| 19, revocation | Held wherever every node ran the new program. With nodes of 7e23de0a that were cut from the store, confirmed revocations came back, as bug 763 says. |
| 21, refunds | Held, but a rebuilt whole refund counts as partial, as the guide says. |
| 22, backups | Held. **What the page on lost requests promises is broken** (1150, 1151). |
| 23, one live ledger | Held. |
| 25, holds | **Broken** after a salvage (1159). |
| 27, upgrade | Held. The old command line cannot revoke a token that lacks `balance`. |
| 29, probes, and status | Held, but for 1152. |
| 34, the feed | Held through rewinds and rehearsals. **Broken** by a given-up file that holds a fork (1156). |
| 35, salvage | Held in the 20 runs, but for 1154. **Broken** by 1156 and 1159. |
| 36, rules | Held, but for 1154, and a cap that goes uncounted if a `clear-cap` is lost. |
| 38, rebuilding | Held in one run. |
| 4, 6 to 12, 16, 17, 24, 28, 30 to 33, 37 | Not exercised, or not judged. |

Nor were wrong clocks, cuts between nodes, systemd or the libraries tried.

## Finds

| find | what happens | in 7e23de0a |
| --- | --- | --- |
| 1159 | After a salvage, an unanswered and rebuilt capture is retried before its listed hold. The hold opens again, and a second capture pays. Still so at 42a796b8. | not run |
| 1156 | A given-up file of 2 rows hid 78 of a healthy shard's 174 events, and left 66 of 84 keys undecided, though their files were intact. Still so at 42a796b8. | its feed stops there (557); not run |
| 1150 | The rows of `backups lost`, sent from the top, pay other amounts and reject confirmed payments for good, if some have `up_to` or `if_sequence`, or are closings. That was 65 of 1,079 rows, with everything archived. | no such promise |
| 1151 | A listed capture is rejected for good if its hold has expired since the backup, and so are payments that spent it. Still so at 42a796b8. | no such promise |
| 1152 | Status was well while the fence's place refused writes, and no revocation could be confirmed. **Fixed in 42a796b8**, and checked. | no |
| 1153 | After a file is given up, every later backup fails `check`, and restores only with `--skip-history-check`. | not run |
| 1157 | Beside a store with real delays, a cold statement gets 503: at 100 entries, or at 20 after a restore. | yes |
| 1158 | A restore takes about 0.1 s for each revoked token: 119 s for 1,200. | 24 s, but it revived 877 |
| 1154 | A reinstated partial refund may be told another `refundable`. | no reinstating |
| 1155 | By holds, a token works out a balance of up to eight times its `--max-amount`. | it tells the balance |

## Gaps in the manual

- The salvage's step 5 does not say what to do about a lost `clear-cap`, a lost refill, the opening of an account that has since closed, or a paused reserve that must lend.
- Lost nodes that woke confirmed payments for 21 s after the window's printed end.
- After `salvage --without-backup`, cursors of earlier clusters get no `rewind`.
