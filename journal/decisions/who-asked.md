# Outcomes name their token, and tokens expire

**Problem.** A user who tried the ledger could not tell which till had made a payment, nor give out a token that ends by itself. A plain payment may gain no step, and no bytes but the token's id.

## Where the token is kept

It is the 32-bit short id that requests already carry for their shares. Among 10,000 tokens, the most that a cluster can make, some two share one with a chance of 1%. Their outcomes cannot then be told apart.

| place | chosen | lost |
| --- | --- | --- |
| a command in memory | `Payment` became an enum of plain and boxed, so the id takes the word that was an empty pointer. `Command` stays 72 bytes. | A field beside the others makes it 80. A marker before each run of one token's payments would be lost by whoever applies commands one at a time, as a salvage does. |
| the log | A row of its own, with 4 bytes for the id and none for the absence: 3 more in all. | |
| a record in memory | The high half of `previous`. A debit takes about 5 more bytes, and a credit none. | Terms would cost every payment an allocation and two records' weight. |
| Parquet | An 18th column, with a dictionary. It takes what is left of its row group, so the index is unchanged, and each version reads the other's files. | An annex row for each debit is half as many rows again. The price of a column is that some engines need an option to read old and new files together. |
| answers | Beside the records, in `Answer::WithTokens`. A client asks for it with the tag in its request's id, which older nodes ignore. | A field of `Record` would break every statement of an older client. A new operation would be hung up on by an older node. Nodes do not tag their own calls, since the overlay goes by the order of their ids. |

The cost in instructions has not been measured.

## Expiry

A token is refused from its `expires_at` on, by the date that the node would give an entry. So one wrong clock neither ends a token nor keeps it. While a node has no checked date it takes the later of the last one and its own clock.
Nothing is written when a token expires, and it still counts among the 10,000. If the ledger's dates step back, it is good again until then.

The ports keep that time as an offset from their monotonic clock, so connections close at an idle node too. The node checks as well, so a request that another node passes on is judged by its leader's time.

An admin's token cannot expire, as it cannot be limited: it could make itself another.

Reads were already limited by `payers`. Such a token gets no feed at all, since a filtered feed would cost as much as a whole one.

## Found while testing

The feed's fast path over HTTP wrote plain entries by hand, and left the token out. The simulator's first check asked that some call of the run had the token, which is wrong for a key that a restored ledger inherits. It now asks for the token of the very call that was answered as new.
