# 337. A revoked token works in corners, and a narrow one closes large holds

**Found by** a review of the known issues, on `158f405f`. The guide admitted each case.

**A drill's controls** took an admin's token at a node that had missed its revocation. They now ask a majority first, as status does. The cost is that only the nodes' secret heals a node that is cut off.
`f5b6c04e` took only that secret at all times, which also stopped drills that cut nothing. The test is `assert_only_the_secret_sees_status`, in each of its callers.

**A token with a small `--max-amount` released a larger hold**, or captured 1 and so freed the rest. The ports judge a request alone, and it does not state the hold's amount. The leader now compares the two.
The cost is that a token which captures needs a largest amount as high as the hold. The test is `a_gate_closes_no_hold_above_its_largest_amount`.

**A hold whose opening was still being committed** passed that comparison. We had thought that the entry must carry the token's limit. But the leader knows what it has queued, so it has such a request try again.
The test is `a_gate_closes_no_large_hold_whose_opening_is_still_being_committed`, in which the capture is paid without the fix.

The paused leader and the unread ancestor are in [18](18-revoked-token-works.md) and [87](87-revocations-that-no-link-leads-to.md).

## A token without `read` was told a balance by paying

We first held that nothing could be done. Take two histories that differ only in a balance, 4 in one and 5 in the other. A payment of 5 must be rejected in the first and paid in the second, and a gate must be told which. So it can find any balance by halving, below its `--max-amount`. That still stands.
But one payment of 1 gave the exact figure, at any size, and that can be ended.

**Fix.** An outcome has a balance only for the new scope `balance`, or for `read` or `freeze`. At the binary port such an answer is a variant of its own, so an earlier library fails to read it, and is never told a false figure.

| option | verdict |
| --- | --- |
| Hide it from every token without `read` | The released packages take an answer without a balance for no answer, so every gate would stop at the upgrade. A display would need `read`, which shows far more |
| An option to hide it | The default would stay wrong |
| A scope, whose *lack* is what is stored | **Chosen.** Tokens that exist keep their bytes and their balances, and are listed with the scope. Format 5 cannot store the lack, so until the upgrade a new token gets the scope too |

`freeze` stays a scope for balances: its answer is the account, and a closing tells what it swept.

**Test.** `a_token_is_told_a_payers_balance_only_if_it_has_a_scope_for_that`, and `a_token_from_before_the_upgrade_keeps_its_balances_and_is_listed_so`.
