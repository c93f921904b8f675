# A reading of the feed, the salvage and the speed work

A model that wrote none of it read the changes from `0ed12218` to `a7d0b679` for ways to lose data, pay twice, leak or answer wrongly. Only the salvage was also tested.

| what was read | result |
| --- | --- |
| Salvage | Bugs [230](../bugs/230-a-salvage-keeps-an-overwritten-freeze.md), [231](../bugs/231-a-salvage-replays-one-millisecond-out-of-order.md) and [232](../bugs/232-a-loss-account-in-another-currency.md) are fixed. [233](../bugs/233-a-salvage-replays-by-dates-that-stepped-back.md) was fixed later. |
| Forgetting before a handoff | It is an ordinary `Forget`, which checks the owner and the archived position when it is applied, and raises the floors for outcomes and refunds' marks. |
| A leader that applies what it proposed | The term and the index name the entry, and no field of a command is left out of its encoding. |
| Receipts dropped by the page; changes noted only in the buckets that a copy has reached | Nothing found. |
| Openings in bundles; openings and statements on the fast path | They have the scopes, charges and check of memory that single calls have. |
| Copied payee caches | They hold only accounts that exist, and are sent only in format 4. |
| Parquet pages | Nothing found. Rows are in the order of their commits, and the reader's search does not need them sorted by sequence. |
| Log segments | The head names one only once it is filled and labelled, and a recycled one has a new salt. |
| A restore through the log; the feed's dates and cursors; the expiry of holds; TLS records | Nothing found. |
| Format 3 | New records need era 1. The new letters, scope and condition need format 4, and a halt raises the folder's format. |

After the fixes, seeds 0 to 599 of `--faults salvage` pass. In a run of 600 to 1999 that was limited to 110 s, two failed, both by bug 233.

Not read: placement, routing, gossip, the overlay, the bulk loader, the drills, and the Python and TypeScript packages.
