# References, fees and refunds

Tried as a new user would, the ledger could only move an amount from one account to another. A bank's reference had nowhere to go. A batch of a price and a fee, from a balance that
covered only the price, took the fee and refused the purchase. A payment of 300 could be "refunded" 1,500.

We kept to one rule: the payer's shard alone decides, all state is filed under a key and bounded, and all that leaves is a receipt that cannot be refused.

## Where the optional parts go

A plain transfer is moved a dozen times, and was to get no larger or slower. These options were weighed on paper.

| option | cost to a plain transfer |
| --- | --- |
| Fixed fields in `Transfer`, as TigerBeetle has | 64 bytes more for the reference alone, in every request, command and receipt |
| `Option<Box<Terms>>` in `Transfer` | `Op` grows from 64 bytes to 72, every encoding by a byte, and `Transfer` stops being `Copy` |
| **Terms beside the transfer**: a second variant of `Op` and `Command`, and side tables in the history and the outbox | none in the log or a request |

We chose the last. Its danger is code that matches on one variant and forgets the other, so callers use `Op::payment`, and the check of a token names every term.

| a plain transfer, in bytes | before | after |
| --- | --- | --- |
| `Op`, `Command` and `Receipt` in memory | 64, 72, 72 | the same |
| its command in the log, and its receipt on the wire | 31, 29 | the same |
| its two records in a shard's history | 68 | the same |
| a `Record`, which exists only while a page or an archive file is put together | 112 | 120 |
| in the archive | 99.9 | 99.9 |

A delivery and an entry on a page are each one byte longer, and a request that waits in a node has one more pointer. Two guesses were wrong. The side table in `Delivery` made
every `Command` 88 bytes, which the test of sizes caught, so the command now shares the request's delivery and no longer copies it. And empty Parquet columns are not free:
each adds about 0.04 bytes to a transfer, which took it over the limit of 100. Letting zstd use matches of four bytes gave back 0.1. Level 3 would give 0.2, for more CPU.

## What it costs in time

Callgrind counted the instructions of `Shard::apply_all` for 100,000 plain payments among 50,000 accounts. The rows after the first two include freezing, and the last includes holds.

| build | payee on the same shard | on another |
| --- | --- | --- |
| before terms | 5,176 | 3,666 |
| with references (`a3145a9`) | 5,252 | 3,746 |
| with fees and refunds (`3555526`) | 5,642 | 4,080 |
| the same with `pay` inlined, so that empty terms fold away | 5,747 | 4,255 |
| without the iterator over fees for a plain transfer | 5,550 | 4,031 |
| that and inlining, and a local payee found once and not twice | 5,109 | 3,915 |

Inlining alone lost, because the iterator's adapters were then left out of line. A payment to another shard still took 7% more instructions to apply, about 25 ns on each replica
(386 and 411 ns, the best of 25 runs each on a busy machine).

The profile showed no one cause, but many small copies and calls. So we won it back from work that had always been done twice. The harness was written again, so these rows compare only with each other.
In the last column the receipts are acknowledged between batches, outside the count, so the outbox is as short as a node's.

| build | same shard | another | another, acknowledged |
| --- | --- | --- | --- |
| before terms (`c603094`) | 5,094 | 3,639 | 3,441 |
| with all of the wallet's operations (`ea3c195`) | 5,024 | 3,871 | 3,673 |
| an account's row decoded once, its currency's sum found once, and one hash fewer in the prefetch | 4,800 | 3,757 | 3,559 |
| that, the outbox found once for a receipt's number, and the small steps inlined | **4,728** | **3,626** | **3,428** |

A payment to another shard is level with what it was, and a local one takes 7% fewer. What either does to a whole node has not been measured.

## Fees

A debit with fees writes several receipts, and `settled` has to mean all of them. The outcome names one receipt, and a list would have grown every outcome. Waiting for the last
receipt alone would be wrong, since each payee's shard has its own cursor. So if any payee is on another shard, every payee gets a receipt, even one on the payer's own shard, and their
numbers follow each other. The caller can then name them all. The price is that the local payee is credited one round later.

Payees are checked one after another. Fees go to a few accounts, which every leader has cached, so checking them together was not worth a second mechanism.

## Refunds

A running total for each payment would allow many partial refunds, but it is state that grows with the ledger's past, and that changes after it has been archived. One refund needs only a
mark, which never changes. Three places for the mark were considered.

- **A key derived from the payment's**, used as the refund's own. Then a rejected refund would use the payment up, and a second caller could not tell its retry from its rival.
- **A second record with a hashed id.** An id has 80 bits beside its date, and a payment is named by 208. A collision would refuse a rightful refund.
- **A second record with the payment's own id and a kind of its own**, which we chose. It is found by refunder, payer and id, exactly. It has the payment's date, so floors, catalogues and
  the archive's filters work unchanged, and [the proof for late keys](late-keys.md) covers it.

A refund may need three searches: its own key, its payment and the mark. A search's result is kept for a second and for one retry, which is enough for one search. With three slow ones, each retry
would begin again at the first. So a node remembers, for its last 4,096 refunds, the findings that stay true. `hard-cases/slow-refund` is the control: it fails without that memory.

The look-up of the payment at first went straight to the payer's leader, so in a large cluster each refund could open a connection. Its first attempt now goes through [the overlay](overlay.md), like a payee check.

## How it is checked

Every seed has merchants, whose sales and rival refunds race handoffs, retries and forgetting. The checker judges each fee's credit like any other, and each refund among the refunder's
operations, which hold the payment too. After each seed, every debit in the archive must pair with exactly its credits, their terms, and its mark. Of the twelve bugs planted for the seeds, eleven were caught within
the first four seeds, and `settled-before-its-fees` by seed 144.
