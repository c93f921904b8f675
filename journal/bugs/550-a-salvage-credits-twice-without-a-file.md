# 550. Without a file of history, a salvage credits a payment twice

**Found by** making the test of random ledgers with missing files read every statement. It had looked only for double debits. Seeds 2, 112 and 590 failed in turn.

**Cause.** The salvage took a credit that it had not seen for one that was not made, where no cursor could say:

- The payment had no receipt, and a split had since parted its payer from its payee.
- A deposed leader's tail had paid the same key, at another date or under another receipt.
- The payee's tail had delivered the credit, archived it and forgotten it. A tail's cursors are not used.

**Fix.** If any file is unreadable, the first asks the payee's history, and takes "cannot be read" for credited. The second refutes the tail. For the third, what a tail forgets is kept.

**Cost.** A credit that was truly lost beside such a gap goes to the loss account.

**The test** is `a_salvage_finishes_without_some_files_and_no_key_pays_twice`. It passed 30,000 seeds once, and runs 1,000.
