# 15. An interrupted `pennyrail pay` paid and printed no key

**Found by** the review of `c61c1d0`.

**How it showed.** Ctrl-C during a payment printed nothing, so the command could only be run again, and paid again.

**Cause.** The key was printed with the result or the error. A signal or a failed write prevents both.

**Fix.** `pay` and `hold` print a new key to standard error before they send it. The first case now pays once.

**Test.** `commands::a_payment_or_a_hold_whose_result_is_never_printed_has_printed_its_key`, which fails without the fix.

**Cost.** One more line on standard error, unless `--key` is given.

**What was tried to break it.** Its test ran 20 times on busy cores.
