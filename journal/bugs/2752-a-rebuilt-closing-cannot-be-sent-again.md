# 2752. A rebuilt closing of several pockets cannot be sent again (open)

**Found by** seed 120000716 of `misdated-salvage`. It has not been tried on real processes.

**How it shows.** A closing sweeps 46 from three pockets into the payee's three, and the payer's shard is lost. The salvage rebuilds the debit from the credit, and lists it as a plain payment.
The check sends that again, into `main`, and gets `idempotency_conflict`. By the report and that answer, the key has paid, and pays nothing more.

**Cause.** By reading, the credit does not say that it was a closing, and no plain payment can credit three pockets. So this may be the check's own mistake, as bug 1930 partly was. **No fix has been tried.**

**Test.** `known_bug_2752_*` plays the seed.
