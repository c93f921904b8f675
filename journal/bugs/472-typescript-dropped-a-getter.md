# 472. TypeScript dropped a rule that was a getter, or inherited

**Found by** independent testing of the packages, on real processes.

**How it showed.** 2,100 was paid under a cap of 700, and a token had no `max_amount`.

**Cause.** Such a field satisfies the type, but neither `JSON.stringify` nor a spread sees it.

**Fix.** The package reads each field of a transfer or a token by its name. The compiler checks the lists.

**Test.** `connections.mjs` in the package's tests.

**Cost.** Twelve look-ups for each transfer.

**What was tried.** To send every getter was not built: a node would refuse a class for one that has nothing to do with the ledger. An object with `toJSON` is still sent as that says.
