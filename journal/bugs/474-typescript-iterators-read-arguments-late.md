# 474. TypeScript's `follow` and `entries` read their arguments late

**Found by** independent testing of the packages, on real processes.

**How it showed.** Two followers that were made from one object both followed its last prefix.

**Cause.** A generator's body runs only at its first `next`.

**Fix.** Each copies its arguments, and then makes the generator.

**Test.** `connections.mjs` in the package's tests.

**Cost.** None.

**What was tried.** Python's take only values that cannot change.
