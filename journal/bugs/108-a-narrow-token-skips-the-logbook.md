# 108. A refill with a token that was limited to the reserve skipped the logbook, and undid a later refill

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** A refill to 1,000 had a token with `--payers reserve:PNY`, and was paused. A refill to 0 succeeded. The first then woke, filled every cashier and succeeded too, 5 times of 5 (D27). No customer's money moved.

**Cause.** A node of the last release asks for more scopes to use the logbook, so a refill that was refused there went on without it, as [bug 92](92-a-failed-refill-lands-late.md) records. It took every refusal for that one.

**Fix.** It goes on only while a node that is meant to be on has the last release. Otherwise the refusal ends the refill, before it has paid.

**Test.** `a_refill_that_may_not_use_the_logbook_pays_nobody`, in `crates/pennyrail/tests/processes/narrow_tokens.rs`, fails without the fix.

**Cost.** A timer with such a token stops working once every node has this release. The guide has always asked for a token without `--payers`. While a node has the last release, such a refill still runs as that release's would.

**What was tried to break it.** Another tester tried four tokens in eight states, with nodes of `c61c1d0`, a rollback and the upgrade. A token with `--payers` was refused, with nothing moved, exactly when no node had the last release. The first case can no longer be staged, since its refill is refused.
