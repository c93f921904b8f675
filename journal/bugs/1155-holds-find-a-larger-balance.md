# 1155. By holds, a token works out a balance of nine times its largest amount

**Found by** independent testing, at `f8d9c9a7`.

**How it showed.** A token with `--max-amount 500` and no scope `balance` opened holds of 500 until one was rejected, and then halved with a last one. It found the exact balance, 3,777, and made no entry in the statement.

**Cause.** Each hold lowers what is available, and an account takes eight. Its caller must be told whether a hold was opened, just as for a payment ([bug 337](337-a-token-does-more-than-it-was-given.md)).

It was first taken for part of that pair, at eight times. [A second reader](../verification/what-no-design-can-cover.md#eight-times-the-largest-amount) showed that a ninth attempt still tells, and that a token's open holds could count against its largest amount.

**Fix.** The opening's entry carries the token's short id and largest amount, and the hold keeps the id. The ledger adds up that token's open holds on the account before it looks at the funds, and rejects with `too_many_holds`.
Only a token that is told no balances has the limit. None can exist before format 6, so no program of `7e23de0a` meets it.

| option | verdict |
| --- | --- |
| Count all of the account's holds | Stores nothing. But a hotel's large hold would stop every gate, and the rejection would tell of others' holds. |
| Count in the leader's memory | A failover forgets it, and openings in flight race. |
| Limit every token with a largest amount | Breaks programs, and hides nothing from a token that is told the balance. |
| Count the holds against its payments too | A gate with a hold open could not charge a separate fare. Such an attempt pays whenever the money is there, so it is the fault model's case. |

A hold that a salvage rebuilds from history has no holder, so it does not count.

**Tests.** `holds_tell_a_token_no_balance_beyond_its_largest_amount`, which was the expected failure, and `only_its_own_open_holds_limit_a_token_*`.
