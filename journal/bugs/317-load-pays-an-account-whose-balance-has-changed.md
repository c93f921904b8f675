# 317. `load` pays an account whose balance has changed

**Found by** independent testing of the operator's tools. A rider topped up and paid while a load was still opening other accounts, and the load paid it too.

**Cause.** Who was due was decided as each account was opened, and payments began once all were open.

**Partial fix.** Each account is read again just before it is paid, which costs one read for each. That was not timed.

**Still open.** A balance that changes between that read and the payment. Where one shard has both accounts, a new variant of `Payee` could have the debit check the payee's sequence. That has not been tried.

**The tests** are `a_load_passes_over_an_account_that_has_been_used_since_it_was_opened`, and `known_bug_317_*`, which is expected to fail.
