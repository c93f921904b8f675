# 1020. A reverted machine tells a revoked token its old routes

**Found by** reasoning about the fix of [bug 18](18-revoked-token-works.md). It is open.

**How it shows.** A machine is reverted, or thawed, with its memory and its clocks, to a moment within 2 s of a check of its tokens. Until those 2 s have run out, or it hears any packet,
it gives routes and redirects to a token that has been revoked since. They are the routes that the token could have read at that moment.

**The cause.** The check is good for a time, and no clock of that machine shows that more has passed.

**Why it stays.** Only a check for each redirect could tell. That would put a round of calls, and with a dead voter a commit, on the path of every failover and split.

**The test** is `known_bug_1020_a_machine_that_is_reverted_with_its_clocks_tells_a_revoked_token_no_routes`, in `crates/sim/tests/suite/orders.rs`.
