# 905. `backups lost` does not give enough to send a request again

**Found by** following the backup guide as an operator.

**How it showed.** The list had no openings, freezes, references or rules. Sending it again got a top-up rejected for good, and a gate's own retry then met a conflict.

**Cause.** It printed only the amounts of debits and credits, in the order of their dates.

**Fix.** It lists every kind of request with all its terms, with each debit before whatever follows its credits. The first eight columns are as they were. A hold has no sequence number, so its key is looked up in the backup.

**What is left.** `clear-cap` leaves no record. A row with `if_sequence` can miss its number if two shards' clocks ordered a credit differently. A spreadsheet that splits at semicolons can begin a cell inside a reference.

**The test** is `the_lost_requests_are_sent_again_from_their_rows_*`.
