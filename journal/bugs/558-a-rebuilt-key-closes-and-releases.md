# 558. A rebuilt payment's key closes its account, or releases later holds

**Found by** independent testing of the fix of bug 419, which had brought it. It takes a caller that uses a key again.

**Cause.** The retry of a rebuilt debit supplied any hidden terms, at any time.

**Fix.** After the pause it closes only an empty account, and ends only a hold whose key is from before the salvage. A request with the same credits is still a replay, since nothing shows that it differs.

**Cost.** A true closing that is first sent again after the pause gets a conflict if the account has been credited since.

**The test** is `after_the_pause_a_rebuilt_key_closes_no_account_with_money_and_ends_no_later_hold`.

**Second fix.** Independent testing of two salvages in a row suspected that the second's pause allowed it again, and `a_second_salvages_pause_*` showed that. The pause's cursor now keeps the date at which it began.
