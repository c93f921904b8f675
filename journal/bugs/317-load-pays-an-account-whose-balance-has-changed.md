# 317. `load` pays an account whose balance has changed

**Found by** independent testing of the operator's tools. A rider topped up and paid while a load was still opening other accounts, and the load paid it too.

**Cause.** Who was due was decided as each account was opened, and payments began once all were open.

**Partial fix.** Each account is read again just before it is paid, which costs one read for each. That was not timed.

**Second fix.** From format 5, a leader proposes a load's payment as `Fund`, which rejects it in the step that would pay if the payee has an entry. The leader knows such a payment by its payer and its key's date, so released callers get the check too.
These payments no longer travel in bundles, which was not timed. [Both costs were later removed.](../decisions/loads-and-batches.md#loads)

**Third fix.** A receipt cannot be refused, so `Fund` refuses a payee in another shard. The load then goes on with *couriers*, one for each bucket. In format 4 it funds nobody, and asks for the upgrade.

I had thought that other payers would hide an older load's payments in flight. They do not: a load still looks those up first, no new one can be made, and a courier pays only an account with no entry.

| option | verdict |
| --- | --- |
| Return a credit that finds its account used | The debit has been confirmed, and promises that credit. |
| Couriers for every load | Each load would look up 32,768 series of keys several times. |
| A leader of format 4 checks the payee as it proposes | An earlier entry that is not yet applied may credit it. |

**Cost.** Once a currency has had couriers, each of its loads makes those look-ups. The `load` of 158f405f stops at a small shard, with a message that names the remedy. On a cluster of format 4 it keeps the bug.

**The tests** are `a_load_passes_over_an_account_that_has_been_used_since_it_was_opened`, and the two in `crates/pennyrail/tests/processes/bulk.rs`.
`couriers.py` in `scripts/salvage` kills six loads among small shards, and runs two more at once. Those took 6 to 9 s for 20,000 accounts, on shared cores.
