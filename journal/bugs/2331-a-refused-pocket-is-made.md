# 2331. A request for a pocket gets 404, and makes the pocket

**Found by** an independent check of a record of requests under short pauses. `0765af22` has it too. **Fixed.** No money moved.

**Cause.** The request raced with its account's opening, and was sent twice. The first attempt was refused, and the second made the pocket. Freezes, labels, openings and releases first send a probe that changes nothing, and this did not.

**Fix.** `Client::make_pocket` first reads the version of the account's labels, which the same scope allows. No account is ever deleted, so a later refusal for a missing account is not possible.

**Cost.** Making a pocket takes one more read.

**Test.** `no_pocket_is_asked_of_an_account_that_is_missing`.
