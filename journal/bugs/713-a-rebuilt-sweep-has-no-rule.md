# 713. A rebuilt sweep shows as a payment of a closed account

**Found by** `misdated-salvage` seed 5419, on a draft of the fix of bug 620. **It is open.**

**How it showed.** The feed's judge said that a payment came after its account was closed. The request was a second closing, and its record had no terms.

**Cause,** by reading that record. A salvage rebuilds a debit from its credit, and no payee sees a payment's rules.

**Left to try.** A debit that is rebuilt for an account that is already closed can only have been a sweep, so the salvage can give it that rule.

**Test.** None yet.
