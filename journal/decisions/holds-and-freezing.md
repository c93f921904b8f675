# Holds and freezing

**The problem.** Tried as a new user would, a tap-in hold took an escrow account for each rider, three transfers a trip and a job to expire them. A lost card could not be stopped at all.
Both had to be added without a second protocol between shards, and without enlarging an account, of which a cluster holds 40 million three times over.

## What a hold is

- *Reserve on both accounts,* as TigerBeetle does. The payee's shard would have to hear of the opening and of the release, and a gate does not know at tap in whose gate the rider will leave by. Not built.
- *A command and a table of keys of its own.* It would need its own floors, its own rows in the archive and its own look-ups, or else a late duplicate would reopen a hold that had been captured. Not built.
- *A transfer from the account to itself, with a term that says so.* Chosen. The opening is then an outcome like any other. Replays, conflicts, forgetting and late keys needed no new code in the node.
  The price is that payments and holds share one set of keys, and that a replayed 201 does not say whether the hold is still open.

A hold moves no money, so receipts and the audit do not know of it.

The opening's answer first showed the balance, which let the checker see at once a hold beyond the funds. But a token that may only pay must not read balances, and a hold leaves no entry
to show that it had. So the answer lost the balance, and the checker now needs a later read or debit. It still catches that planted bug, at seed 2. Such a token can still find a balance by
opening and releasing holds of different sizes, up to its largest amount. Each try is a row in the archive.

The test for this found a second leak before it was released: over HTTP, the rejection of a hold showed the balance, because only a payment's reply was concealed.

## Where the state lives

In the account's own row, a version and an amount held would be two more columns to decode and digest for every payment, and the list of holds would still need another place.
So all of it is in a map beside the bucket's accounts. The first build (`313c18f`) searched that map for every payer. I guessed that this would be free, which is true only while the map is empty.

`cargo run --release -p ledger --example measure` has 10 million accounts, and opens a hold on a tenth of them. The payers have none. These are nanoseconds for each payment,
as the median and range of four runs. The three builds ran side by side on a crowded machine, so only the differences mean anything.

| build | nobody holds | a tenth of the accounts hold |
| --- | --- | --- |
| a control that never looks | 1,148 (1,054 to 1,163) | 1,200 (1,189 to 1,217) |
| search the map | 1,156 (1,049 to 1,177) | 1,352 (1,332 to 1,417) |
| test a bit for the account's slot first (chosen) | 1,170 (1,063 to 1,213) | 1,235 (1,195 to 1,258) |

The search cost a plain payment 13%, and the bitmap 2 to 3%, which is about the spread between runs. An account took 16 to 18 bytes in all three.
A hold takes about 2.4 µs and 377 bytes, with its record until that is forgotten, and expiring one takes 0.6 µs.

## Memory

At first neither holds nor the terms in the history counted against any limit. In `crates/sim/tests/memory.rs`, a node with room for 40 accounts opened all 80 holds that it was asked for.
And by the sizes of the types, a record with 7 fees and a reference takes about seven times what the archive's budget allows for it.

A limit in bytes would be exact, but it would be a second rule beside those that placement, merges and status already use. So each counts in the existing unit. Restrictions weigh one account, and
one more for each hold. Terms weigh the records that would take as much memory. These weights come from the sizes of the types, and not from a measurement. A shard with many holds now also splits, and is moved, as one with
many accounts would be.

A full node refuses to open a hold, as it does an account. It never refuses a freeze, because a lost card must be stopped, and an account has only one. The price is that a token which fills a node with holds
also stops accounts from being opened there. The terms of undelivered receipts are still not counted: the limit on receipts bounds them, at under four times the memory of plain ones.

## Expiry

A capture could compare the log's time with the hold's. But then a read, which has no command, would need a time too, and a hold would reopen if the clocks went back.
So only a command closes a hold, and a capture that gets into the log first wins, even a little after `expires_at`.

The leader finds what is due through two indexes: buckets by their first expiry, and each bucket's accounts by theirs. With one index for the whole shard,
dropping a prefix after a handoff would take a step for each hold, inside one command.

## Releasing a hold that is not there

A release can overtake a slow opening. A 204 would then be false a moment later. To make it true, the release would have to use up the key, with a record that has no amount.
We answer 404 instead, which like a look-up's is not final. To tell "never opened" from "closed long ago", the library looks the key up. If it finds an opening, it releases again, since that may have landed between the two.

## Versions

A thaw that was delayed must not undo a later freeze, so each change is a compare-and-set. Freezing a frozen account raises the version too. Otherwise an owner whose thaw had timed out
could freeze again, be told 200, and be thawed by that thaw.

With only a version, a node that retried after a failover would get a 409 for its own change. Taking any equal change from the version before for a retry would instead give 200 to two rivals.
So each call has a random nonce, and the account keeps the last one.

## Tests

The seeds catch all 14 planted bugs. Twelve fall within the first 15 seeds. The two that need a capture during a freeze took 285 and 467, so that race is the thinnest in the load.

The drill `wallet` can fail too. One build had three bugs at once: a frozen account paid, held money could be spent, and a refund could exceed its payment. The drill
reported 16, 15 and 20 violations of the three promises.

**Left out.** The archive has no row for a freeze, a release or an expiry, so a restore cannot list those that it undoes.
The drill `wallet` checks holds and freezes on real processes, at a low rate. Their speed on a cluster has not been measured.
