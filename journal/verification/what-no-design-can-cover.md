# An attempt to refute what no design can cover

A model that wrote none of the code read [the fault model's](../../docs/concepts/fault-model.md) six pairs of histories at `f8d9c9a7`, and each remainder of a bug that was proposed for them. The verdicts are model-labelled. Nothing was run, and no design below was built.

For each it asked two questions. Is there a design that tells the histories apart, or is right in both, and breaks no other promise? And is Pennyrail wrong only where the argument reaches?
A design that is merely slow or costly counts as a refutation. A choice of price may be a good one, but it is no proof.

## The verdicts

| case | bugs | verdict |
| --- | --- | --- |
| 1. Most of a shard goes back | 5, and 17's rollback | stands |
| a snapshot overwrites the evidence of that | 17 | **refuted** |
| 2. Every record is destroyed | 421, 556, 557's events, 420's last seconds, 763 | stands |
| a rewind to one time drops events | 557 | **refuted** |
| an earlier version made the restore | 420 | **refuted** |
| a reinstated hold begins its lifetime again | | **refuted** |
| credits that do not say what they were | 419, 831 | ends at an upgrade |
| 3. A consumer takes nothing back | 590 | stands |
| 4. A fence is falsely declared gone | 400 | only an operator's false word |
| a clone takes the fence's place | 400, 763 | stands |
| the copy is from before a longer lease | 400 | **refuted** |
| 5. All freeze, and the store is away or slow | 461, 178, 342, 460 | stands |
| all freeze, and the store answers promptly | 178 | **refuted** |
| a hold from then is short | 178 | **refuted** |
| 6. Every clock jumps unwatched | 446, 55, 445, 822 | stands |
| a salvage's hold is short by a jump that was watched | 446 | **refuted** |
| only the timekeepers pause | 55 | **refuted** |
| a look waits for each way to the fence in turn | 822 | **refuted** |
| A node comes back empty after a power cut | | **refuted** |
| A revoked token is served at a reverted machine | 18 | **refuted** |
| A rebuild from an old copy, or after an overruling | K1 | only an operator's false word |
| A token finds a balance by trying amounts | 337 | stands |

Bug 636's rest and the salvage that stops every shard were not proposed, and stay open. Bugs 652, 799, 823, 901 and most of 830 end at an upgrade.

## What stands

Each argument is worded for the manual.

### 1. Most of a shard goes back

> A shard with all its replicas must confirm payments while the archive is away (promise 16), so a payment may exist on its disks alone. If most of those go back, with the rest out of reach, all that is left is what a power cut or a pause before that payment would leave, and that must be served.
> Folders that go back are refused once the archive has anything newer. Machines that go back with their memory are not, since a paused shard must not wait for the archive.

Pennyrail's window is wider than the pair in two ways. With the archive up, a write before each answer would close the seconds until the next file, at 73 ms for 8. And a shard could compare itself with the archive after a pause, whenever that answers.
Both only move the limit to the archive's next outage, and the fault is outside the model, so neither is a bug. The page should call them a price.

### 2. Every record is destroyed

> A payer's balance is the same whichever of two shops it paid, so once the debit's file and the shop's shard are gone, nothing can name the payee.
> The same holds for an `up_to` amount or a release whose answer no caller has kept, for an event, and for a revocation whose every copy is gone. More copies only change how many must be lost.

A restore without the fence could refuse every old token, and so revive none. That breaks the first half of promise 19, by which a token survives whatever a payment does.

Pennyrail is no wider: it guesses no amount, keeps the money in the loss account, pays no key twice, and reports the gap in the feed.
The case does not cover a request whose record is in the archive. So it excuses nothing about the rows of `backups lost` after a plain restore.

### 3. A consumer takes nothing back

> A restore may lose a payment that a consumer has seen, and nobody yet knows whether its caller will send it again. If it does not, only the consumer can remove it.
> To hold events back until they are in a backup would not help, since any older backup may be restored.

Events that reverse the lost ones were tried too. The restored ledger may have no record of what was lost, and to apply a reversal is to take an event back. Pennyrail gives such a consumer no event until it has rewound, so it adds no wrong answer.

### 4. The true fence is out of sight

> A fence that is destroyed and one that is out of reach give the same silence. To refuse both would give up a ledger that was really lost, so the restore takes the operator's word, and two ledgers need that word to be false.
> A clone with the fence's address and identity answers every request as the fence once did, so nothing can tell it from the fence.

`--without-fence`, `--old-place-gone`, an emptied `original` and a line deleted from `ancestors` are such words. So are the two of `rebuild`: that the survivor is no old copy, and that the shard was not serving on `trust --without-archive`.
A survivor cannot check either: a copy from after the last file is case 1, and an overruled pair may leave no trace outside its own disks.

### 5. Every machine in reach freezes

> Machines that were frozen with all their clocks see just what they would if no time had passed. While the store is away or slow they must serve (promise 16), so they use the rest of their lease, and date entries early.
> If one of their clocks then jumps ahead, it was either set right after a freeze or set wrong without one. Serving in the first could pay twice, so the lease ends in both.

A vote of the other clocks serves in the second history, and was built three times. Each time it paid twice in the first (bugs 447, 465 and 562).

### 6. Every clock jumps while no node watches

> A short outage in which every clock jumps leaves the same clocks and files as a long one, so a hold must be short in the first or late in the second. Pennyrail counts an outage once most nodes and the store bear it out, and otherwise lets holds be late.
> A pause of all nodes looks like a leap of all their clocks, so it never counts. After it, new transfers wait for one look at the fence, since a store that seems to hang may yet refute the leap (promise 30).

That covers a backup and its restore, a minority that returns alone, and a hold that was opened while the store was away.
It also covers a machine whose clock is set forward just after its boot, which looks like a shared step that only this node has seen. Holds are then late by the outage, where `7e23de0a` went by most clocks.

Dates that never step back would keep `complete_until` true. They would misdate every entry after wrong clocks are set right, which promise 30 forbids.

### A token finds a balance by trying amounts

> A payment of 5 is rejected from a balance of 4 and paid from one of 5, and its caller must be told which. So a token that may pay can find any balance below its largest amount, though only by payments that stay on record.

One `up_to` payment does it in one step, and takes the money.

## What is refuted

The first three are wrong answers that `7e23de0a` did not give, or that a promise rules out in so many words.

### The copy is from before a longer lease

The fence is really gone, so every declaration is true. Old nodes outlast the wait, and two ledgers spend one balance.
The histories are alike, but one answer is right in both: to wait for the longest lease that can be set, as `7e23de0a` did for a fence that was made anew. Its restore needed the word that the old nodes were destroyed.

**Design.** Fix a ceiling on the lease at the founding, and wait for that when the fence is lost and the archive is a copy. Or refuse such a restore until the operator declares the longest lease, which makes this case 4.

### A hold is short after a freeze and a reboot

`7e23de0a` told the histories apart among seven nodes or fewer, by waiting 200 ms at most for the store at each opening. That broke no promise. Its removal mended bug 928, which was a delay, and has made a wrong answer possible.

**Design.** Wait again, in `holds/confirmations.rs`. The pair stands only for a store that does not answer in that time.

### Frozen clocks date entries beside a store that answers promptly

Promise 30 says that no number of wrong clocks dates an entry while the store answers with a right one. Case 5 needs a store that is away or slow. The same goes for a frozen quorum that has been replaced, and serves until its next look at a fence that it can read.

**Design.** Date each batch only after a look that began after its calls came, and go on after 200 ms, or at once if the last look failed. It costs a request to the store for each batch. That may be too dear, but then this is an open bug.

### A revoked token is served at a reverted machine

One machine is reverted, the nodes that know are cut off, and the fence is away or slower than 0.4 s. All of that is within the fault model. The twin has a valid token, which was said to be owed status and the right to revoke.
No promise owes it that. Promise 19 says that a node which may have missed a revocation takes no token, and the nodes' secret does both jobs.

**Design.** When the fence's list cannot be read, pass a check only after a read through some shard's log. That works whenever a payment would. A check for each request would likewise end the 2 s in which such a machine tells its old routes.

### A salvage's hold is short by a jump that was watched

A hold that is rebuilt from history goes by its date, so any shared jump since its opening counts. Case 6 needs that no node watched.

**Design.** Add the jumps that the surviving nodes have logged since the opening.

### A rewind to one time drops events

The consumer has a copy of the events, so not every record is destroyed. The rewind tells it to drop those of a healthy shard too, and the feed then cannot give them again. A rewind by range keeps them.

**Design.** Events show their accounts' keys, and every rewind is by range.

### Only the timekeepers pause

Among over seven nodes, the others may have watched that time pass, which no leap explains. `measure` reads only the timekeepers, so holds are late by the pause. The manual of `7e23de0a` had them on time if any node had run on.

**Design.** Count a pause as far as the store and a node with an unbroken stretch bear it out.

### A look waits for each way in turn

The argument asks for one look. **Design:** ask by every way at once.

### A node comes back empty after a power cut

The twin is an old copy and a lagging replica, beside a volume that is mounted late. But a commit that left a replica behind has a log mark, as [the rebuild](../decisions/rebuild.md) relies on.
Of two disks at most one is old. So the longer log has every commit if it holds the newest mark's entry, and otherwise the archive shows that it does not.

**Design.** Let a majority of unvouched replicas elect after the survivor's examination, with no `trust`. Only a shard that was overruled needs the operator.

### Three that need harm beyond the fault model

They break no promise, but are not impossible.

| remainder | design |
| --- | --- |
| A snapshot overwrites a returning replica unchecked, if its shard can answer no look-up. Only changes of balance are looked for. | Set the replica's files aside first, and check every kind of record later. |
| A range starts empty if an earlier version made the restore. | Write `origin-links` at the upgrade, while the backup is still there. |
| A reinstated hold gets its whole lifetime again. | List its `expires_at`, which its caller was told. |

## The arguments that were added later

Another model read the fault model at `389f6dc6` by the same two questions, with the remainders that were then proposed for it. Its verdicts are model-labelled, and nothing was run or built.

| argument | verdict |
| --- | --- |
| 1. To do without a write or a comparison is a price | stands, as a price |
| 2. An amount, a release, an event or a revocation of which nothing is left | stands. Bug 1156 hides intact files, and is no part of it. |
| 4. A clone of the fence | stands. It revives a token only if the restored archive lacks the revocation too. |
| 5. A hold is short after a freeze and a reboot, with the store away | **refuted** |
| 5. Dates and leases beside a store that takes over 200 ms | **refuted**, unless the store is too slow for the promises of time |
| 6. The four cases in which holds are late | stand |
| 7. A token finds a balance | stands |
| 7. It reaches eight times its largest amount | **refuted** |
| `--longest-lease`, and a deleted `leases/replaced` | only an operator's false word |
| The lost pair is overruled after a rebuild (1101) | only an operator's false word, which the table of declarations should spell out |
| A replica is erased for want of room, or since no balance changed (17) | **refuted** |
| A lost key is sent before `pennyrail pause` | **refuted** |
| A lost key is sent after `resume` | only an operator's false word, that the list was whole |
| The hold of a rebuilt capture stays open (1159) | **refuted** |
| A range starts empty, since its backup went before the first prune (420) | **refuted**, unless it went before the upgrade |

### A hold is short with the store away

The twin is a hold that was opened under right clocks while the store was away, and then a long outage. Case 6 lists that very pair, and lets the hold be late. So one answer is never short, at a price that the page already accepts.
Promise 25 makes no exception for it either, since the store's clock does not jump.

**Design.** If the wait for the look ends in vain, log that with the hold, and count no outage for it until a look has followed. [The decision](../decisions/logged-time.md#not-waiting-for-the-store-lost) turned that down for every hold. Here it touches only those whose look has failed.

### A store that takes over 200 ms

A store that answers in 300 ms tells the histories apart, and no promise forbids that wait. The 200 ms are a chosen price, so up to the promises' limits this is bug 178.

### Eight times the largest amount

`judge_spending` looks at the funds before the number of holds. So beside eight holds a ninth attempt still tells, and the token reaches nine times as far without spending anything. The largest amount is for one key, so a token that goes on paying finds any balance.

**Design.** Count a token's open holds on an account against its largest amount. Only what it learns by paying cannot be prevented.

### The other four

| remainder | design |
| --- | --- |
| 17 | Refuse the snapshot until there is room, and look for every kind of record. |
| A key before the pause | Let a restore begin paused, as a salvage does. |
| 1159 | Let a capture's credit name its hold, as a refund's names its payment. |
| 420 | Write `origin-links` at the upgrade. |

## A rebuild is undone, out of reach of every store

A model that wrote none of the code read case 8, the remainder of bugs 1103 and 1101. Its verdict is model-labelled, and nothing was run. The case **stands**.

| design | why it fails |
| --- | --- |
| Ask the lost nodes | They are out of reach, by the premise. |
| Have the rebuild wait for less than a lease | The harmless history must be served for the whole lease. |
| Read a store for each commit | It only moves the limit. |
| Refuse after any reboot without a store | It breaks promise 16. |
