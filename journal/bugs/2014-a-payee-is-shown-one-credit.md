# 2014. A search showed a payee only the first of its credits

**Found by** independent testing of a transit wallet's day, on `0765af22`. **Fixed.**

**How it showed.** A fare of 250 had a fee of 30 for the same payee. Its statement had both, and a search for that account showed 250. With two payees named, the second's credit was not shown at all.

**Cause.** `PaymentSearch::judge` took the first leg that matched.

**Fix.** The named accounts' further legs are the row's `fees`. A row for each leg lost: it needs the leg in the cursor, which earlier clients could not read, and a page could then end inside a payment.

**Cost.** None. A caller must add up `fees`, as it does for a payer's row.

**Test.** `a_search_shows_payees_all_of_their_credits_and_nobody_elses`, which was seen to fail without the fix.
