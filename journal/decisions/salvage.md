# Salvage

## The problem

Two machines of nine were destroyed 30 s after a backup. `backup` was then refused, and a restore 86 s later lost 25,033 confirmed payments. Healthy shards had paid 22,341 of them, and the dead shards' last replica held nearly all the rest.

## The options

| question | option | verdict |
| --- | --- | --- |
| How to get one state of the healthy shards | an audit's cut, while they serve | It loses what they confirm after the cut, needs a leader for each, and never covers a range that is sealed for a dead receiver. |
| | halt every node, and take each group's latest log | **Chosen.** It is a power cut, which the ledger already survives, and treats healthy and lost groups alike. |
| Where the tail is applied | on the node | A second run could not go back to the committed state. |
| | in the pure function | **Chosen.** The price is that every shard is written to the archive twice. |
| How debits and credits are paired | by receipt numbers, as the first sketch did | A credit's record has no number, a deposed leader gives out the same numbers as its successor, and archived rows bring no cursors. |
| | by payer, key, payee and amount, with committed cursors as a second witness | **Chosen.** |
| Who pays for a debit whose funding is lost | a loss account that goes negative | Every balance is unsigned, in stored data and in every client. |
| | the reserve, through the loss account | **Chosen.** The supply is raised only if the reserve and the cashiers are empty. |
| How returning nodes are stopped | close the fence | Only a restore can, since the closing link names the successor. And a fenced node exits, so its replicas could not be read again. |
| | a link that halts | **Chosen.** A disk that turns up late can join a second salvage. |

## What the design first missed

Each was found by reading the rules, before any run.

- After a split, the upper half's receipts stay with the lower half. So a payment between two healthy shards can lose its receipt.
- A delivery leaves out acknowledged receipts. In a deposed leader's tail it raises the cursor past credits that only the successor had.
- A deposed leader's tail may pay from the half that its successor has given away, which would make money.
- A second salvage must not start from the first one's backup, which has entries that the cluster never made.

## What the tests found

- Random ledgers found a payee credited twice. The payment was in a deposed leader's tail, and a majority had it too.
- The change feed keeps its dates among the cursors, which the first salvage after it levelled as if they counted receipts. A salvage now ends the old feed, and replays the archive in the order of dates.
- Seed 10009 of `--faults misdated-salvage` fails, because its restore is still loading after 30 s. It had applied 6,079 portions, which the simulator makes far smaller than the real 80 KB. That is not fixed.
- About 2 seeds in 1,500 need the loss account, so the random ledgers of `crates/ledger/tests/rules/salvage.rs` cover that.

## Without clocks

The first salvage read the archive from a minute before the survivor's last record, and further back only if the money did not add up. That was [bug 233](../bugs/233-a-salvage-replays-by-dates-that-stepped-back.md). A sum is no proof either: a missed credit and a missed debit of one fare cancel out.

| question | option | verdict |
| --- | --- | --- |
| Which files are read | by the store's dates, from the survivor's last file | The store's clock is a wall clock too, and for a folder it is the nodes' own. |
| | by the day in a file's name | A file of a later era may have any day, and only reading it shows its era. |
| | all that the latest backup does not lead to | **Chosen.** It costs a read of the whole backup, a walk of its catalogues, and all history since. That was not measured at scale. |
| Where a window starts | at the last record's date | It is late by as much as the clocks were ahead. |
| | never | It is safe, but nobody can send a whole history again. It is kept for when a later era shows a step back. |
| | at the median date of the last 15 committed keys, if that is earlier | **Chosen.** A key is made before it commits, by the clock that its caller keeps its own log by. It costs about seven more requests for each range. |
| The retry of a rebuilt payment | a new rejection for one that is partly paid | Release 0.1.0's library could not decode it. A conflict already means that the key may have paid. |
| | pay the missing legs at the retry | It needs a second debit under one key, which may be rejected. |
| | a replay if the credits are the same, and else a conflict whose text names the salvage | **Chosen.** The debit is known by a reserved receipt, which every format can store. |

## Rules

A credit shows no rules, so a rebuilt debit has none. Putting them into receipts would have shown them to payees, and made each capped fare's credit dearer.

| question | option | verdict |
| --- | --- | --- |
| A rebuilt refund | counts as the payment's only one | Safe, but a merchant's other partial refunds are refused for good. |
| | counts as a partial one | **Chosen.** Its remainder is kept in the number of its reserved receipt. As rules on the entry, it would make the statement unreadable to 0.1.0's library, for callers that never used rules. |
| The retry of a closing whose sweep was rebuilt | is a replay | It would say that an open account is closed. A forgotten key is answered with no entry, so the retry cannot close it either. |
| | is a conflict | **Chosen.** Closing again with a new key moves nothing twice. |

## What was measured

Nine processes with TLS held 200,000 accounts on 16 shards, under 300 checked payments a second. Two nodes of one copyset were destroyed 30 s after a backup, which ended 6 shards, and the salvage began 30 s later.
It took 19 s, and the restore 12 s, in one run of an unoptimized build on a crowded machine. **None of the 11,931 confirmed payments was lost.** In a like run with 86 s between the loss and a plain restore, 25,033 were.

## Not built

- Salvage while the healthy shards go on serving, beyond [a model](salvage-beside-serving-shards.md).
- A receiver's staged records as a source. They have no cursors until the closing parcel. If the giver has no replica left, the range falls back to the backup and the archive.
- A narrower window for a shard with no replica. The archive does not say up to when it is complete.

## A lost file that held a fork

A lost file may hold a **fork**, the only list of some older files. The salvage remakes that from the intact files whose rows have the fork's times, and `remade-forks` says where it is kept. Unless the rows add up to the fork's count, it keeps a link to the lost file, so a key that is not found stays undecided.
An ancestor's file counts only if it is proved to precede the restore's cut: by `origin-links`, by the shards' feed times, or by the accounts' chains of files and sequence numbers.

## A kept tail and the feed

A tail that is kept was committed, as far as any consumer of the feed has seen the shard's time pass. So a rewind takes its events for the old ledger's.
