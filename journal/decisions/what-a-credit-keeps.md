# What a credit keeps of its payment

## The problem

A salvage rebuilds a lost debit from its credits. Those did not show which leg they were, the other legs, the hold, the cap or a closing (bugs 418, 419 and 427).

## The options

Only the chosen one was built.

| option | verdict |
| --- | --- |
| Each credit keeps its place among the legs | A lost leg stays lost, and its retry is a conflict. |
| Each credit keeps the whole request | Each capped fare's credit would weigh four records for one. The salvage would close an account before its earlier lost payments are sent again. Payments of format 4 would still need the retry. |
| The retry supplies everything | A record never changes, so it could not mend the payee. And a refund may come first. |
| Credits keep the legs, and the retry supplies the rest | **Chosen.** The legs decide who has the money. The hold, the cap and the closing change only the payer, and belong at their place among the requests that are sent again. |

The `fees` column of a credit's row could have held the legs, but a query that sums fees would count them again. So they take a row of their own, as rules do.

Counting the new field in the weight of all terms changed what a shard says of its size, and the test of transcripts failed. Only a breakdown adds weight.

## The cost

- A payment without fees is stored as before. One with a fee weighs 14 records in place of 6, so an outage of the archive fills a shard with them that much sooner. Each of its credits takes one more row, and has up to 220 more bytes in its receipt. That was not timed.
- `Terms` has one more field, which a Rust caller that names every field must allow for.
- At first every credit kept all the legs. With seven fees a giver's backlog then missed the 15 s of `a_givers_backlog_*`. So a credit without a receipt kept only the payment's own leg (d3db6b97), and a fee could be lost.
  Now each keeps all again, and a backlog has one command's equal terms once, with references for the others. That test passes unchanged. Memory and the walk of a snapshot still have every list, which with seven fees is about 170 more bytes for each credit.
