# 1155. By holds, a token works out a balance of nine times its largest amount

**Found by** independent testing, at `f8d9c9a7`.

**How it showed.** A token with `--max-amount 500` and no scope `balance` opened holds of 500 until one was rejected, and then halved with a last one. It found the exact balance, 3,777, and made no entry in the statement.

**Cause.** Each hold lowers what is available, and an account takes eight. Its caller must be told whether a hold was opened, just as for a payment ([bug 337](337-a-token-does-more-than-it-was-given.md)).

**Open,** with no test. It was first taken for part of that pair, at eight times. [A second reader](../verification/what-no-design-can-cover.md#eight-times-the-largest-amount) showed that a ninth attempt still tells, and that a token's open holds could count against its largest amount.
