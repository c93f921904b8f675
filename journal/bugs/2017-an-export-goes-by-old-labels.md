# 2017. An export of past balances went by labels that had been changed

**Found by** independent testing of a transit wallet's day, on `0765af22`. **Fixed.**

**How it showed.** An export by label was interrupted, two labels were changed, and it was run again. It gave the first run's accounts.

**Cause.** A request joined any errand for an equal query, and got its whole answer. But only the past balances in that are final. The accounts, their labels and their present balances are not.

**Fix.** Each request lists the accounts afresh, and takes only the past balances from the errand. A running errand keeps the list of the last request to join, which is later than all of their calls. An account that is new to the list is left to its statement.
A nonce in the query lost: a retry over HTTP would then never join, so a slow export would never end.

**Cost.** Each retry costs the shard another list, and a joined errand holds a second one.

**Test.** `an_export_goes_by_the_labels_that_were_confirmed_before_it`, in the simulator, which was seen to fail without the fix.
