# 1350. After a salvage, a search shows payments that the ledger has lost

**Found by** the search's author, who listed it as a limit. **Fixed.**

**How it showed.** A shard wrote two files and split. One of its parts then lost every replica, and the first file was lost too. So the salvage could not replay that part's payments in the second file. A search showed them all, and showed twice each one that had been rebuilt from its credit.

**Cause.** The index takes every file that any bucket's links lead to, and a search took every row of such a file. The healthy parts led to the second file.
A plain restore or a roll gives every bucket the state of one cut, so by reasoning a linked file has no such rows there. That was not tested apart.

**Fix.** A match in an earlier cluster's file counts only if the links of its payer's bucket, in `origin-links`, lead to that file. A look-up by key takes the same way. If a lost fork hides the answer, the page has `unsearched`.
Each file with a match costs one more request, which tells whether it is the cluster's own. An inherited one also costs the forks above it, and `origin-links` unless that is cached. The times were not measured again.

A look-up by the library was the other option. But a token that may read only the payee cannot make one.

**The test** is `a_search_after_a_salvage_shows_just_the_payments_that_the_ledger_has`.
